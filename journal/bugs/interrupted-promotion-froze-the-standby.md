# An interrupted promotion froze a standby that still said "ready"

- **Found by:** an independent test, by a model.
- **How it showed:** `promote` was killed. The standby stopped following, and a later promotion had 10 of 110 records. Killed at other moments, it could not be run again, or left a group without a primary.
- **Cause:** Replicas with a seam reported an unknown lag, which passed for none. A rerun reused that seam, and had forgotten which nodes were never told to start.
- **Fix:** Such replicas, and any with an unknown lag, fail `standby status` and the alert. A rerun cuts the seam off and copies the rest, unless a node may have started. The untold nodes are saved.
- **Test:** `TestAnInterruptedPromotionIsReportedAndItsRerunHasLaterWrites`, `TestPromoteCanBeKilledAtEveryFileWriteAndRunAgain`.
