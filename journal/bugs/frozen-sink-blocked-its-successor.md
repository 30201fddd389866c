# A sink that froze in a COPY blocked its successor

- **Found by:** an independent test, by a model.
- **How it showed:** with a unique index on the table, the second copy stored nothing for 90 s.
- **Cause:** the sink relied on `idle_in_transaction_session_timeout`, but a session that waits for COPY's data is active.
- **Fix:** each session holds an advisory lock on its run. Whoever takes the row first ends the session that holds the stored run, unless that is a newer copy's.
  Another user's session cannot be ended. So rows for a table with a unique index go by one prepared `INSERT` for each batch, with an array for each column. A frozen sink is then idle, and its own timeout ends it within 20 s.
- **What failed:** copying such rows into a temporary table first. A user who may not create one fell back to `COPY`, and still blocked its successor.
- **Test:** `TestASinkThatIsFrozenInACopyDoesNotBlockItsSuccessor`, `TestAFrozenSinkOfAnotherUserDoesNotBlockItsSuccessor`.
- **Cost:** with a unique index, a statement-level trigger fires for each batch. The speed of the two ways has not been compared.
