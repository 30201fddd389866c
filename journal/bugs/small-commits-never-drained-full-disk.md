# A consumer that committed each small record could not drain a full disk

**Found by** an independent tester (a model). It came with the fix of [commits that overran a full disk](commits-overran-full-disk.md).

**How it showed.** With a budget of 16 MiB and records of 100 bytes, the consumer that held the log fell to one commit in 7.4 s after a third of its 106,000 records, and all writes stayed refused. The last release drained the same disk in 201 s, with up to 16.8 MiB of log.

**Cause.** Beyond 80% of the reserve, a commit that freed less than four times its size needed the allowance, however much room the file system had.

**Fix.** Such a commit is logged while a quorum's file systems have their reserve free.

**Test.** `TestAConsumerThatCommitsEachSmallRecordDrainsAFullDisk` (`internal/replica`). `TestCommitsThatTakeMoreThanTheyFreeLeaveRoomForRemedies` used to hold the log to its budget on an unbounded file system, which only the stall achieved. It now runs on bounded ones, and the old assertion is the first test below.

**Second fix.** A commit takes about 150 bytes, and cannot be trimmed before the unread records ahead of it, so that first fix took the log past its budget. Now a client may mark its commits as optional, and the primary [defers those that free too little](../owning-the-reserve.md): both `TestCommitsOfSmallRecords…` tests.

**Third fix.** A program that waits for each commit (Go's `Commit`, HTTPS, an older client) still took 2.87 MB of a budget of 2 MiB, and on a full file system 3,234 of its 4,000 commits were refused.
The store now [keeps a commit in about 20 bytes](../owning-the-reserve.md#awaited-commits). Both `TestAwaitedCommitsOfSmallRecords…` tests pass with their workloads and limits unchanged.

**Still open.** Records that are smaller than their consumers' awaited commits grow the log past its budget. [Setting that room aside](../setting-aside-readers-steps.md) was built, and undone.
