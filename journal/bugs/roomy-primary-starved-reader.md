# A primary with a larger budget starved the reader of a full log

**Found by** an independent tester (a model). The last release did not have it.

**How it showed.** Three replicas had full logs of 16 MiB, on file systems with gigabytes free. The budget was raised on one, which then led. After about 450 of 163,000 commits, the consumer that held the log got one in 7.4 s.

**Cause.** The primary rationed by the overdraft of the whole quorum, but made [the exception for small commits](small-commits-never-drained-full-disk.md) only if its own disk was full.

**Fix.** The exception holds whenever the cluster is full, and the quorum's file systems have their reserve free.

**Test.** `TestAConsumerDrainsFullBackupsUnderAPrimaryWithALargerBudget` (`internal/replica`). The test after it requires that the exception ends before the backups' file systems fill.

**Cost.** Such commits take the backups past their budgets, as they do where all budgets are equal. No format change.
