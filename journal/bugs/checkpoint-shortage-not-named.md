# `status` did not name checkpoints when they filled the backups first

**Found by** `TestLargeStateFitsTwiceInTheBudgetAndIsThenNamed` (`internal/replica`), once it asked the primary again, as `status` does.

**How it showed.** Checkpoints took 90% of each backup's budget and 73% of the primary's. The cluster was full, and the primary gave no cause but its backups.

**Cause.** A replica explained a shortage only if its own disk was full.

**Fix.** The primary of a full cluster names checkpoints whenever its own take two thirds of its budget.

**Cost.** None. No format change.
