# A restored delivery at QoS 2 ran a cancelled command, or another one

- **Found by:** an independent test, by a model, with stock Paho.
- **How it showed:**
  1. A plain command had been PUBLISHed and not released when the region died. The operator cancelled it with `restore finish --cancel-commands`. The gateway reconnected, got the PUBREL, and ran it.
  2. The backup ended between a delivery's PUBREC and its PUBCOMP. The lost history used that packet id again, for a command that then expired. The restored delivery's PUBREL ran that command.
- **Cause:** A PUBREL names only an id. The edge sent one without reading the record unless the command had an expiry or was a fleet command, though a restore can end any command. And it trusted a restored id to mean the same message to the client.
- **Fix:** Each answer tells a gateway's connection through which commit number a restore may withhold commands. An inherited delivery up to there gets its PUBREL only if its record is read. That also holds if the session is in a group that was not restored. A restored session's deliveries begin again under new ids, and the old ids are withheld. Both are at the edge, so no format changes.
- **Tried first:** No PUBREL for any command that a gateway's connection cannot read again. The simulator refused it in 2 seeds of 400: when a limit has deleted the record, the client holds the only copy, and is owed it.
- **Cost:** A command whose PUBREL arrived in the lost history is now repeated under `--deliver-commands`, like any other that was delivered there.
- **Later fixes, found by reading:**
  1. A gateway that has lost the right to a command makes no read, so it still got that PUBREL if its session was in another group. The connection now asks its edge how far a restore reaches. While no replica of group 0 serves, such a PUBREL is withheld: `TestAGatewayThatMayNoLongerReadACommandGetsNoPubRelOnceARestoreMayHaveCancelledIt`.
  2. The CONNECT that calls a restored session absent began its deliveries again, also one that had started since the restore and may have run. The session now stays present until that has ended: `TestASessionIsNotCalledAbsentWhileACommandSinceTheRestoreIsUnfinished`.
  3. Two restores of one backup in format 7 went on from the same packet id. The edge now skips up to 8,192 more, by chance, in any format: `TestTwoRestoresOfOneCopyInFormat7GoOnFromOtherIDs`.
- **The limit:** Two such restores can still meet by chance. Neither knows of the other, there are only 65,535 ids, and no packet makes Mosquitto's library drop or show a message that it holds. With more restores than ids, two must begin alike under any rule.
- **Tests:** `TestAGatewayGetsNoPubRelForACommandThatARestoreHasTakenAway`, `TestAfterARestoreAGatewaysDeliveriesBeginAgainUnderNewIDs`, `TestAGatewayGetsThePubRelOfACommandThatALimitHasDeletedSinceTheRestore`.
