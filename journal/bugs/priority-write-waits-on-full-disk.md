# A burst used up the room for priority writes

- **Found by:** the project's own tests, once, on a busy machine.
- **How it showed:** The valve example's control program stored no command in a minute. Ordinary writes had taken the log to 16,324,337 bytes of a budget of 16,777,216, which is past the share of priority writes. With the primary's file system frozen for 250 ms at a time, four runs of four ended between 16.2 and 19.2 MB.
- **Cause:** Two backups can commit an entry before the primary's own disk has it. The primary counted such an entry only until its next tick, and then went by the size of its files. So it admitted too much by as far as its disk lagged, up to a whole pipeline.
- **Fix:** A replica also counts the entries that it has applied and not yet synced. The same four runs end below 15.4 MB.
- **Test:** `TestABurstLeavesRoomForCommandsThoughThePrimarysDiskLags` (`internal/replica`).
- **Cost:** None.
