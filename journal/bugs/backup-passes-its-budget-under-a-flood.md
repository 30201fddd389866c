# A backup replica passed its disk budget under a flood

**Found by** an independent test, by a model. `TestARebuiltReplicaKeepsWithinItsBudget` also failed 7 of 12 runs on a busy machine.

**How it showed.** With a budget of 16 MiB, a size limit of 10 MiB and two writers at full speed, a backup held up to 123% of its budget.

**Causes.**

1. Spare segments do not count as used, and were deleted only every 100 ms. Fetched entries never reuse one.
2. A trimmed segment stopped counting before its file had gone.
3. A backup that commits need took every entry, however much released log it had yet to trim. With two backups both near their budgets, each is needed.

**Fix.** The log, fetched entries and a received checkpoint delete spares before they grow (`makeWay`). A segment counts until it is retired. A needed backup without room takes a large entry only once it has stored, applied and trimmed all that it can (`trimsBefore`), or has held up commits for four timeouts.

**What failed.** The first two changes alone left peaks of 173% in 20 rebuilds on a busy machine. Making a replica that is not a member always stand aside did not help: a trace showed that members took the excess. With the third change the peak was 102%.

**Tests.** `TestSparesMakeWayForEntriesThatAreFetched` and `TestATrimmedSegmentCountsUntilItHasGone` in `internal/replica/store`, and `TestABackupThatCommitsNeedTrimsBeforeItPassesItsBudget` in the simulator.

**Cost.** While the needed backups are at their budgets, writes wait for their checkpoints. [A backup with nothing to trim](needed-backup-passes-its-budget.md) still passes its budget.
