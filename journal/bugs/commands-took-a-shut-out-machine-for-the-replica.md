# Commands took a machine that had been shut out for the replica

- **Found by:** an independent test, by a model.
- **How it showed:** A replica had moved. After a power cut its old machine returned, and the new one did not. `status` said that it had yet to move, and `start --without` and `replace` refused, because it was running.
- **Cause:** A command fell back to the address before the folder's move. It dropped that address only when it heard of a later move, and not when it heard that this one was over.
- **Fix:** It drops the address once any replica reports the arrival.
- **Cost:** None.
- **Test:** `TestCommandsDoNotTakeAShutOutMachineForTheReplica`.
