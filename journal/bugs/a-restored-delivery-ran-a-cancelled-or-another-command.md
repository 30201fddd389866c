# A restored delivery at QoS 2 ran a cancelled command, or another one

- **Found by:** an independent test, by a model, with stock Paho.
- **How it showed:**
  1. A plain command had been PUBLISHed and not released when the region died. The operator cancelled it with `restore finish --cancel-commands`. The gateway reconnected, got the PUBREL, and ran it.
  2. The backup ended between a delivery's PUBREC and its PUBCOMP. The lost history used that packet id again, for a command that then expired. The restored delivery's PUBREL ran that command.
- **Cause:** A PUBREL names only an id. The edge sent one without reading the record unless the command had an expiry or was a fleet command, though a restore can end any command. And it trusted a restored id to mean the same message to the client.
- **Fix:** Each answer tells a gateway's connection through which commit number a restore may withhold commands. An inherited delivery up to there gets its PUBREL only if its record is read. That also holds if the session is in a group that was not restored. A restored session's deliveries begin again under new ids, and the old ids are withheld. Both are at the edge, so no format changes.
- **Tried first:** No PUBREL for any command that a gateway's connection cannot read again. The simulator refused it in 2 seeds of 400: when a limit has deleted the record, the client holds the only copy, and is owed it.
- **Cost:** A command whose PUBREL arrived in the lost history is now repeated under `--deliver-commands`, like any other that was delivered there.
- **Open:** A gateway that has lost the right to read a command cannot have it read again. If its session is in another group than the restored one, it still gets that PUBREL.
- **Tests:** `TestAGatewayGetsNoPubRelForACommandThatARestoreHasTakenAway`, `TestAfterARestoreAGatewaysDeliveriesBeginAgainUnderNewIDs`, `TestAGatewayGetsThePubRelOfACommandThatALimitHasDeletedSinceTheRestore`.
