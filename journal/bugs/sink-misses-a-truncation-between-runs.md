# The sink did not notice a table that was truncated between its runs

- **Found by:** reading the code, by a model.
- **How it showed:** the next run went on from its cursor, and said nothing. So did a running sink whose table was partitioned, or was analyzed at once.
- **Cause:** users may delete old rows, and the sink knew the table's file only in its memory. A partitioned table has no file.
- **Fix:** each cursor is stored with a witness: the files of the table or its partitions, and the last row's number. The sink refuses a table that has lost all those files and that row, unless `harrowgate_sinks` has a new file too, as after a restore of both.
  `VACUUM FULL` also changes the file. It changes the catalog's rows of a table and of its TOAST table in one command, and `TRUNCATE` in two.
- **Not chosen:** a trigger on `TRUNCATE` needs a function, which a dump of the two tables lacks, so restoring that elsewhere would fail. The server's count of deleted rows comes seconds late, and is lost in a crash.
- **Still open:** `TRUNCATE` and then `VACUUM FULL` leave the same rows, and the same signs in the catalog, as `DELETE` and then `VACUUM FULL`.
  Other changes to those rows of the catalog mislead it too. `ALTER TABLE SET` after `TRUNCATE` changes both at once, and hides the truncation.
  `GRANT` or `ADD COLUMN` after `VACUUM FULL` changes one, so a table whose last row was deleted is refused (`TestTheSinkAcceptsATableThatWasEmptiedVacuumedAndAltered`).
- **Test:** `TestTheSinkRefusesATableThatWasTruncatedOrRestoredBetweenItsRuns`, `TestARunningSinkRefusesAPartitionedTableThatWasTruncatedAndAnalyzed`. `TestTheSinkRefusesATableThatWasTruncatedAndThenRewritten` shows what is open.
- **Cost:** a new column in `harrowgate_sinks`, and one more query in each transaction.
