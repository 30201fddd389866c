# A waiting sink made its trigger in the middle of a restore

- **Found by:** an independent test, by a model. No release had it.
- **How it showed:** `pg_restore -e` ended because the trigger already existed, and left other tables without their foreign keys.
- **Cause:** the sink made any missing trigger on each connection. It goes on once its tables have their rows and keys, and a restore makes triggers later.
- **Fix:** the sink makes triggers only when it starts.
- **Test:** `TestASinkThatConnectsDuringARestoreLeavesTheTriggersToIt`.
- **Cost:** a new partition, or a table that was busy at the start, has no trigger until the sink's next start.
