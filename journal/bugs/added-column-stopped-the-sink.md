# An added column stopped a sink whose newest row had been deleted

- **Found by:** an independent test, by a model. No release had it.
- **How it showed:** after `ADD COLUMN id bigserial`, the sink said that its table had been truncated.
- **Cause:** that statement copies the table into a new file, and the sink then looked for its last row.
- **Fix:** a table with its old id and a new TOAST table counts as copied.
- **Test:** `TestTheSinkRefusesATableThatWasTruncatedOrRestoredBetweenItsRuns`.
