# A sink that froze in a COPY blocked its successor

- **Found by:** an independent test, by a model.
- **How it showed:** with a unique index on the table, the second copy stored nothing for 90 s.
- **Cause:** the sink relied on `idle_in_transaction_session_timeout`, but a session that waits for COPY's data is active.
- **Fix:** each session holds an advisory lock on its run. Whoever takes the row first ends the session that holds the stored run, unless that is a newer copy's.
- **Test:** `TestASinkThatIsFrozenInACopyDoesNotBlockItsSuccessor`.
