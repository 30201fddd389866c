# A restart could run a write that had been reported as late

- **Found by:** the simulator: seed 375001659 with `-moves`, at `5bc9521`.
- **How it showed:** A gateway was told that a write was refused as late, and lost power before that was saved. After the restart the write ran.
- **Cause:** A write that the cluster refuses while it still has time is [tried again](timely-write-refused-after-a-jump.md). A new run knows neither how often that has happened, nor that the last run had given up and said so.
- **Fix:** A write that was in flight at a restart is not tried again once it has been refused.
- **Test:** `TestAWriteThatMayHaveBeenReportedLateIsNotRetriedAfterARestart` in `internal/gateway`.
- **Cost:** Such a write ends as late if the cluster's clock jumps ahead under it.
