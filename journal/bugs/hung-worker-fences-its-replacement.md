# A worker that hung through a restore fenced its replacement

- **Found by:** an independent tester (a model).
- **How it showed:** A worker took its share after the backup, and hung. After the restore a replacement took the share. The old one woke and took it back, and the replacement ended as fenced. If the name had been deleted since, the old one made it anew.
- **Cause:** A reader [whose open was lost](consumer-stops-after-restore.md) opens again, and so does one that goes back to its named position. That open was like any new worker's.
- **Fix:** It now brings a commit number that its reader met in the lost history. All that the copy had is below that number, and all that came since is above. So from format 4 the cluster refuses the open if the share was taken, or the name deleted, after that number: `internal/replica/broker/reopens.go`.
  Of two workers that both took a share in the lost history, the later one keeps it. Ordering the holders would not have done: it needs their clocks, and an HTTPS worker's holder is random.
- **Test:** `TestAWorkerThatHungThroughARestoreSparesItsReplacement` in `test`, `TestAnOpenThatARestoreHasLostUndoesNothingThatCameSince` in `internal/replica/broker`, and Python's `test_readers_that_are_behind_go_on_though_their_opens_are_lost`.
- **Cost:** The cluster remembers the last 1,024 deletions, so an older one does not keep the name from being made anew. Clients of 0.3.0 bring no number.
