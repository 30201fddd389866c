# A stand-by ended a running backup while the cluster was down

- **Found by:** an independent test, by a model.
- **How it showed:** After 30 s without a cluster the stand-by took over, and the first process exited.
- **Cause:** A process that cannot reach the cluster stores no catalog, which was taken for its death.
- **Fix:** Only time in which the stand-by itself reaches a primary counts.
- **Cost:** None.
- **Test:** `TestABackupThatStandsByTakesOverOnlyWhileTheClusterHasAPrimary`.
