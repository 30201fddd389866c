# A restore on a new database server doubled a running sink's rows

- **Found by:** an independent test, by a model.
- **How it showed:** an empty server took the database's place, and a dump was restored 4 s later. The table had 260 rows for 160 records.
- **Cause:** a running sink refused to make its tables again only if the server had not restarted. It filled new ones, and `psql` went on past its errors and added the dump's rows.
- **Fix:** a sink that has had its row never makes it or the tables again. On another server their absence is an outage. It does not end, since a supervisor would restart it.
  A sink that starts on an empty server cannot know that a restore will follow, so the manual says to start none then.
- **Test:** `TestAFollowingSinkWaitsForTheRestoreOfAnEmptyServer`.
- **Cost:** after a restore from before its tables were made, the sink must be restarted.
