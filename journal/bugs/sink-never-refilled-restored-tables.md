# Tables that were restored under a running sink were never refilled

- **Found by:** an independent test, by a model.
- **How it showed:** after `pg_restore` of both tables, the table had 200 rows for 300 records, and the sink said nothing.
- **Cause:** the sink saved its cursor if the row had its run. The dump had that run too, so the sink wrote over the restored cursor.
- **Fix:** the row must also have the cursor that this connection last saw. If it does not, the sink takes the row again. It then stores only the writes that the table lacks, since a restore by SQL need not set both tables back at one moment. An idle sink checks every 2 s. If the table or the row has vanished from a server that never stopped, the sink ends, since it would otherwise fill a table that is being restored.
- **Test:** `TestARunningSinkRefillsTablesThatAreSetBack`.
