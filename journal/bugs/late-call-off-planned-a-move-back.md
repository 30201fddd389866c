# A late call-off planned a move back

**Found by** an independent test, by a model.

**How it showed.** `move` with the old host exited 0 after the new replica had taken over. The next step of a call-off is to stop that replica.

**Cause.** One command line meant both a call-off and a move back.

**Fix.** `move --call-off` only calls off. `move` with the host that the replica has left fails as too late, unless it has `--back`. The logged plan names that host, so this holds from every folder.

**Test.** `TestCallingAMoveOffFailsOnceItHasTakenOver`.

**Cost.** A script that moves a replica back needs `--back`.
