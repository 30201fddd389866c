# A consumer that committed each small record could not drain a full disk

**Found by** an independent tester (a model). It came with the fix of [commits that overran a full disk](commits-overran-full-disk.md).

**How it showed.** With a budget of 16 MiB and records of 100 bytes, the consumer that held the log fell to one commit in 7.4 s after a third of its 106,000 records, and all writes stayed refused. The last release drained the same disk in 201 s, with up to 16.8 MiB of log.

**Cause.** Beyond 80% of the reserve, a commit that freed less than four times its size needed the allowance, however much room the file system had.

**Fix.** Such a commit is logged while a quorum's file systems have their reserve free.

**Test.** `TestAConsumerThatCommitsEachSmallRecordDrainsAFullDisk` (`internal/replica`). `TestCommitsThatTakeMoreThanTheyFreeLeaveRoomForRemedies` used to hold the log to its budget on an unbounded file system, which only the stall achieved. It now runs on bounded ones, and the old assertion is the first test below.

**Cost, and what is open.** A commit must be durable before it is answered, takes about 150 bytes, and cannot be trimmed before the unread records ahead of it. So with smaller records the log must grow before it shrinks, and no rationing both drains it and keeps to the budget. That takes positions that are stored outside the log, or a log that can be trimmed in the middle, and neither was attempted. Copying the unread records past the commits would do too, but it rewrites the whole log for each few hundredths of the budget that it wins. Two tests are expected to fail:

- `TestCommitsOfSmallRecordsKeepTheLogWithinItsBudget`: the log passes the budget until the backlog is read, as in the last release. It [leaves every file system room for a remedy](small-commits-fill-backups.md).
- `TestCommitsOfSmallRecordsDrainAFullFileSystem`: where the file system is the limit, the consumer still falls to one commit in 7 s. Committing less often or freeing space ends that.

No format change.
