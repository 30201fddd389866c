# Writes stopped where the primary used to make room by keeping copies

**Found by** an independent tester (a model). It came with the fix for [smaller backups](kept-copies-overrun-smaller-backups.md), and is in no release.

**How it showed.** With budgets of 256 MiB, the log had 11.5 MiB unread and then 45 MB that had been read. Another program left 12 MiB on the backups' file systems. The primary kept 7.5 MiB, and writes were refused for good.

**Cause.** It took the length of the log for the backups' budget, also when it was their file systems that were short.

**Fix.** It does so only while their file systems have their reserve free. Otherwise the share is that of its own budget, and the copies are [bounded by the space](kept-copies-filled-backups-file-systems.md).

**Test.** `TestKeepingMakesRoomOnBackupsThatAnotherProgramHasCrowded` (`internal/replica`).

**Cost.** Backups of 0.3.0 do not say how their file systems stand. Beside those, copies are sized by the primary's budget, as they were in that release.
