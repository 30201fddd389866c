# The sink did not notice a table that was truncated between its runs

- **Found by:** reading the code, by a model.
- **How it showed:** the next run went on from its cursor, and said nothing. So did a running sink whose table was partitioned, or was analyzed at once.
- **Cause:** users may delete old rows, and the sink knew the table's file only in its memory. A partitioned table has no file.
- **Fix:** each cursor is stored with a witness: the files of the table or its partitions, a count of their truncations, and the last row's number. The sink refuses a table that lacks that row, unless it has kept a file or its count, or `harrowgate_sinks` was replaced too.
  A trigger does the counting. It has no function of its own, since a dump of single tables would lack that, and fail to restore. Its condition advances a sequence, which it looks up by name.
- **What failed:** telling `VACUUM FULL` from `TRUNCATE` by whether one command had changed the catalog's rows of both the table and its TOAST table. An independent test, by a model, showed that later changes misled it both ways: `ALTER TABLE SET` or a rewrite hid a truncation, and `GRANT` feigned one.
  A plain count failed in another such test: a restore of data alone set the sequence back, and hid the truncation. The sequence's `log_cnt` shows that it has been set, and the sink then starts it from a new number (`TestTheSinkRefusesOlderRowsThatAreRestoredWithTheirCountOfTruncations`).
  A crash can start the count again too. After a `VACUUM FULL`, that made `harrowgate_sinks` seem replaced, which hid a truncation. Now only a count that has risen by single steps shows that it was truncated (`TestTheSinkRefusesATableThatWasTruncatedAndVacuumedAfterACrash`).
  A superuser's sink made no sequence for another role's tables, since the two need one owner. It now gives the sequence to that role (`TestASuperusersSinkCountsTheTruncationsOfAnotherRolesTables`).
- **Not chosen:** the server's count of deleted rows comes seconds late, and is lost in a crash. Event triggers need a superuser, and do not fire for `TRUNCATE`.
- **Still open:** only a table's owner can give it a trigger that always fires. Without one, `TRUNCATE` and then `VACUUM FULL` leave the same rows and the same catalog as `DELETE` and then `VACUUM FULL`. The sink refuses both: `TestASinkThatDoesNotOwnItsTableAcceptsItEmptiedAndVacuumed`.
  It also refuses a table that has lost its last row and its file, if one of these has happened since the sink last looked:
  - The trigger was disabled. A `TRUNCATE` in that time would have left no trace: `TestTheSinkAcceptsATableThatWasEmptiedWithoutTriggersAndVacuumed`.
  - The server crashed with no checkpoint since the count last changed. PostgreSQL logs a sequence 32 steps ahead, so it recovers the same count with or without a truncation: `TestTheSinkAcceptsATableThatWasEmptiedAndVacuumedAfterACrash`. A trigger that calls `setval` would be logged exactly. That has not been tried, and needs another way to notice a restore.
  - A `TRUNCATE` was rolled back, which a sequence is not.
  - Both tables were truncated, and filled from a dump that has the count but lacks that row.
- **Test:** `TestTheSinkTellsATruncationFromDeletedRowsWhateverFollows`, `TestTheSinkRefusesATableThatWasTruncatedOrRestoredBetweenItsRuns`, `TestARunningSinkRefusesAPartitionedTableThatWasTruncatedAndAnalyzed`, `TestDumpsOfTheSinksTablesRestoreInAnotherDatabase`.
- **Cost:** a new column in `harrowgate_sinks`, a trigger and a sequence for each table, and four more queries in each transaction.

**Checked independently, by a model:** By reading only. It holds for a sink that sees only rows and the catalog, and refusing is the answer that loses nothing. The runs are not wholly alike: `pg_stat_user_tables.n_tup_del` rises only in one, and any user can read it. Left to try: accept the rewrite if that count has risen by all the rows that the table had. A late or lost count would then only refuse, as now. The case of a crash is no limit either, while `setval` is untried.

## The count of deleted rows does not tell

That was tried on PostgreSQL 15, with two tables of three rows. One got `DELETE`. The other got a `DELETE` that was rolled back, and then `TRUNCATE`. After `VACUUM FULL` and `VACUUM ANALYZE`, both showed 3 rows inserted, 3 deleted, none live and none dead. The server counts a deletion whether or not it commits, so a rule by that count would pass over a real truncation.

So without a working trigger the sink must stop. What was wrong is that it said the table "was truncated". It now says so only if a trigger has counted that, and otherwise that it cannot tell: `TestASinkThatCannotTellAVacuumFromATruncationSaysSo`. The case of a crash could still be made exact, and has not been.

## What an exact count after a crash would take

This was worked out, and not built. A crash moves the sequence up to 32 steps ahead, to a value that the sink can note beforehand. A truncation must then take over 32 steps, and the first sink after the crash must rewrite every share's witness as it starts the count again.
With `setval` those steps need the right to update the sequence, for anybody who may truncate. With `nextval` the trigger's condition has 34 calls. A sequence's cache would hide a session's second truncation.
