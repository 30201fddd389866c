# A backup without room waited half a minute to ask again for a checkpoint

- **Found by:** the project's tests, when another change moved the timing of `TestKeptRecordsOutliveEveryDisk`.
- **How it showed:** A returning backup said that it had no room for over 20 s, though the cluster had released most of its log.
- **Cause:** It pauses for 200 timeouts after a checkpoint that made no room. It did so too when the transfer had failed or been called off.
- **Fix:** Only a checkpoint that was installed begins the long pause.
- **Test:** `TestABackupWithoutRoomSoonAsksAgainForACheckpointThatDidNotCome` (`internal/lab/sim`).
- **Cost:** None.
