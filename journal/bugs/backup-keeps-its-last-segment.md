# A backup without room keeps the newest segment of its old log

- **Found by:** the simulator: `-moves`, seed 200245947 at `93ae9730`.
- **How it showed:** A backup whose budget had been lowered to 96 KiB took checkpoint after checkpoint for two minutes, and no entries.
- **Cause:** A replica trims before the op at which `Store.Locate` finds its floor, and that is always an op that it holds. Here the floor lay in the hole between
  its old log and the checkpoint, so the old log's last segment stayed. Large writes had made that one file 98,176 bytes, and the backup had no room for an entry that would have shown the floor.
- **How far it reaches:** A real budget is at least 16 MiB, and its segments a thirty-second of that, so a budget alone should not cause this. A nearly full file system could. Neither was tried with real processes.
- **Fix:** A replica without room reads the last entry before the hole. If its own state's floor is past that entry's last commit number, it trims through it.
  The rule for deleting is the same, the replica's own synced floor, and the op that it reports to peers does not change.
- **Test:** `TestABackupWithoutRoomDeletesTheLastSegmentOfItsOldLog` in `internal/lab/sim`.
