# The sink missed some restores of its table

- **Found by:** an independent test, by a model.
- **How it showed:** an operator renamed the table, and restored an older dump under its name. The sink went on, with 110 of 160 rows. It also missed a plain restore after a split, and one just after an upgrade from 0.5.0.
- **Cause:** the [witness](sink-misses-a-truncation-between-runs.md) accepted its files under any table's name. It named the last row by a commit number, which another group's row can have too. Without a last row, it accepted any.
- **Fix:** the files must be the target's or its partitions', and the last row is named with its group. If none is known, a table that has lost its files is refused.
- **Test:** `TestARunningSinkRefusesATableThatWasRestoredBesideTheRenamedOne`, `TestTheSinkRefusesATableThatWasTruncatedOrRestoredBetweenItsRuns`, `TestTheSinkTakesNoOtherRowForItsLast`.
- **Cost:** until the sink has stored a row with its witness, it also refuses a complete copy of its table. Detaching all partitions at once counts as a truncation.
