# A late call-off planned a move back

**Found by** an independent test, by a model.

**How it showed.** `move` with the old host exited 0 after the new replica had taken over. The next step of a call-off is to stop that replica.

**Cause.** One command line meant both a call-off and a move back.

**Fix.** `move --call-off` only calls off. `move` with the host that the replica has left fails as too late, unless it has `--back`.

**Test.** `TestCallingAMoveOffFailsOnceItHasTakenOver`.

**Cost.** A script that moves a replica back needs `--back`. Another operator's folder that was saved since the take-over no longer has the old host, so only `--call-off` is sure there.
