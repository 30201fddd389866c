# A sink that froze in a COPY blocked its successor

- **Found by:** an independent test, by a model.
- **How it showed:** with a unique index on the table, the second copy stored nothing for 90 s.
- **Cause:** the sink relied on `idle_in_transaction_session_timeout`, but a session that waits for COPY's data is active.
- **Fix:** each session holds an advisory lock on its run. Whoever takes the row first ends the session that holds the stored run, unless that is a newer copy's.
  A session of 0.5.0 is known by its COPY instead. Another user's session cannot be ended, so rows for a table with a unique index are copied into a temporary table, and inserted from there. A frozen sink then holds no key, or is idle.
- **Still open:** another user's sink that does not stage its rows, since it is of 0.5.0 or may not create temporary tables. Its transaction holds keys that the successor must insert, and a server cannot tell that it will never commit.
  Only the end of that session frees them. PostgreSQL lets no other ordinary user end it, or change its timeouts. `TestASinkTakesOverFromAnotherUsersFrozenOneThatCannotStageRows` is expected to fail.
- **Test:** `TestASinkThatIsFrozenInACopyDoesNotBlockItsSuccessor`, `TestAFrozenSinkOfAnotherUserDoesNotBlockItsSuccessor`.
- **Cost:** with a unique index, each row is written twice. That has not been measured.

**Checked independently, by a model:** By reading only. It holds. A session that is frozen for good and one that commits a moment later look alike, so the successor can neither skip the keys nor insert them. Waiting loses nothing. Left to try, for a new sink without temporary tables: insert each batch by one statement with arrays, in place of `COPY`. A frozen sink would then be idle, and its timeout would end it.
