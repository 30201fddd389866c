# Consumers' commits took a full log past its budget

**Found by** an independent tester (a model); the third case by reading the code.

**How it showed.** After a cold start, any consumer's commits were logged until priority writes were refused and the budget was passed. With 300,000 topics, a slow consumer that held the log made it grow by 50 kB/s until the file system was full and the remedies failed. Commits of single small records did the same more slowly.

**Cause.** Nearness to the oldest record was measured in commit numbers, of which a cold start skips millions. A commit that was near was always logged, and always hurried the sweep, whatever it freed.

**Fix.** Nearness is measured in bytes, between the log's marks. The sweep is hurried only when readers have let go of more than its passes take, and beyond 60% of the reserve its other entries have an allowance. Beyond 80% so has a commit that frees less than four times its size, once the file system is short too.

**Test.** `TestSkippedNumbersBringNoPositionNearToTheOldestRecord` (`internal/replica/broker`), `TestASlowConsumerOfManyTopicsKeepsTheLogWithinItsBudget` and `TestCommitsThatTakeMoreThanTheyFreeLeaveRoomForRemedies` (`internal/replica`).

**Cost.** The third case is mended only as far as the file system goes: see [small commits](small-commits-never-drained-full-disk.md). [Allowances still let the log grow](full-disk-keeps-growing.md). No format change.
