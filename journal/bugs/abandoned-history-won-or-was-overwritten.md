# An abandoned history won a cold start, or was overwritten in silence

**Found by** an independent tester (a model), and in part by reading the code.

**How it showed.** Four replicas were restored and started without the fifth. At the next power cut the fifth won, and the others replaced all that had been acknowledged since.
If it returned to a running cluster instead, after retention had passed the fork, it installed a checkpoint over the only copy of its records, and said nothing.

**Cause.** A cold start skipped commit numbers, but used the lost history's views again, and both the choice of the newest log and the check for a fork compare views. A checkpoint was installed with no proof that it followed the committed log.

**Fix.** A cold start takes a view no lower than the date in milliseconds. Before a checkpoint is installed, the replica stops if that state's history skipped its own last committed number, or ends before it.
Both are needed: with the second alone the four good replicas stop, and the first alone depends on clocks and misses a second cold start. A move compares the checkpoint's entry with its own.

The rules of voting are unchanged. They already allowed any higher view, so the Spin model is too.

**Tests.** `TestAnAbandonedHistoryLosesAColdStart` and `TestAForkIsReportedAfterRetentionHasPassedIt` in `internal/lab/sim`, and the seeds that leave a replica out of a restore.

**Cost.** Views have 13 digits. A replica that has missed over 1,024 cold starts must be emptied.
