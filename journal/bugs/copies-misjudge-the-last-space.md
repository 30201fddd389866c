# Copies misjudged the last space on a crowded file system

**Found by** an independent tester (a model).

**How it showed.** Budgets were 64 MiB, and another program left little space on the backups' file systems.

- With 1 MiB left and 0.8 MB unread, copies stopped 150 KB short, with 384 KiB free. Writes were refused. The last release finishes the copies, and takes writes.
- With 1.5 MiB left and 6 MB unread, copies stopped with 350 KiB free. After three cold starts the backups had under 200 KiB, and there was no primary. Freeing space ended it, and nothing was lost. The last release does it too.

**Cause.** The primary does not know how much it must copy before a segment is freed, so it stops at a [fixed share of the reserve](kept-copies-filled-backups-file-systems.md).
The second cause is from reading the code: `usedWhenLow` is only in memory. A restarted replica takes earlier copies for another program's files, and offers half of what is left again.

**Fix.** The reserve is [allocated](../owning-the-reserve.md), so copies have seven eighths of it whatever another program leaves. They stop at a fixed share, and `usedWhenLow` is gone.

**Test.** `TestCopiesThatWouldJustFitAreMade` and `TestCopiesLeaveSpaceForARemedyAfterRestarts` (`internal/replica`).

**Cost.** Copies that need more than that still stop short, and writes then wait for a reader or an operator.

**Second fix.** A backup that could never allocate its reserve still stopped at the fixed share, with 146 of 400 KiB copied and room for the rest. The primary now counts the copies that the next half a reserve of log needs, and makes them if they all fit.
`TestCopiesThatWouldJustFitAreMadeWithoutAReserve` failed before, and is unchanged. `TestARemedyCommitsAfterCopiesThatNearlyFit` tries sizes on both sides of the limit.
