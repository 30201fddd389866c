# The sink does not notice a table that was truncated between its runs

- **Found by:** reading the code, by a model.
- **How it showed:** the next run goes on from its cursor, and says nothing. So does a running sink whose table is partitioned.
- **Cause:** users may delete old rows, and the sink knows the table's storage only in its memory.
- **Fix:** none yet. It needs a new column in `harrowgate_sinks`.
- **Test:** `TestTheSinkRefillsOrRefusesATableThatWasTruncatedBetweenItsRuns`, which is expected to fail.
