# Open: copies misjudge the last space on a crowded file system

**Found by** an independent tester (a model).

**How it showed.** Budgets were 64 MiB, and another program left little space on the backups' file systems.

- With 1 MiB left and 0.8 MB unread, copies stopped 150 KB short, with 384 KiB free. Writes were refused. The last release finishes the copies, and takes writes.
- With 1.5 MiB left and 6 MB unread, copies stopped with 350 KiB free. After three cold starts the backups had under 200 KiB, and there was no primary. Freeing space ended it, and nothing was lost. The last release does it too.

**Cause.** The primary does not know how much it must copy before a segment is freed, so it stops at a [fixed share of the reserve](kept-copies-filled-backups-file-systems.md).
The second cause is from reading the code: `usedWhenLow` is only in memory. A restarted replica takes earlier copies for another program's files, and offers half of what is left again.

**Fix.** None was tried. Without the stop, copies take the space that a remedy needs. Without the offer of a half, a few unread records stop writes on a file system that has hardly any space.
A fix needs to know beforehand whether the copies would free a segment, or to keep `usedWhenLow` on a disk that is nearly full.

**Test.** `TestCopiesThatWouldJustFitAreMade` and `TestCopiesLeaveSpaceForARemedyAfterRestarts` (`internal/replica`) are expected to fail.

**Cost.** In the first case writes wait for a reader or an operator. In the second, somebody must free space.
