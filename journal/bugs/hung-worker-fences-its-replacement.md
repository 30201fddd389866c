# A worker that hung through a restore fences its replacement

- **Found by:** an independent tester (a model).
- **How it showed:** A worker took its share after the backup, and hung. After the restore a replacement took the share. The old one woke and took it back, and the replacement ended as fenced. If the name had been deleted since, the old one made it anew.
- **Cause:** A reader [whose open was lost](consumer-stops-after-restore.md) opens again. It is not told whether the open or delete that fences it is from the copy, or from after the restore.
- **Fix:** None yet: this is **open**. The second open would have to be refused if the share has been opened, or the name deleted, since the restore. That needs a new kind of open, and a record of deleted names. It has not been tried.
- **Test:** `TestAWorkerThatHungThroughARestoreSparesItsReplacement` in `test` is expected to fail.
- **Cost:** Stop such workers before starting their replacements, or start the replacement again.
