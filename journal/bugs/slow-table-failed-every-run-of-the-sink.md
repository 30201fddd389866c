# A slow table failed every run of a sink that does not follow

- **Found by:** an independent test, by a model.
- **How it showed:** with a trigger of 6 ms a row, no run stored any of 2,500 records.
- **Cause:** the new watchdog took the first transaction, of 2,048 rows, for a silent database.
- **Fix:** the first has 16 rows. The transaction after a salvage cannot be divided, so it is tried again with twice the time, if the database takes a new connection.
- **Test:** `TestASinkThatDoesNotFollowFillsASlowTable`, and `TestASinkThatDoesNotFollowRefillsASlowTableAfterASalvage`.
