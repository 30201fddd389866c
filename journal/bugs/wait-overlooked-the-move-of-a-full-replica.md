# `status --wait --except disk` passed while a full replica had yet to move

- **Found by:** an independent tester (a model).
- **How it showed:** It exited with 0, which tells the operator to stop the old machine.
- **Cause:** A replica without room was left out of every check.
- **Fix:** Only naming the replica excuses its move.
- **Test:** `TestExceptingTheDiskStillWaitsForAMove` in `cmd/harrowgate`.
- **Cost:** None.
