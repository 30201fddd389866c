# The sink committed asynchronously after the server's setting changed

- **Found by:** an independent test, by a model.
- **How it showed:** `synchronous_commit` was turned off under a running sink, and the database then crashed. 33 records were in neither the table nor the cluster.
- **Cause:** the sink turned that setting on only if it was off when it connected.
- **Fix:** each transaction that stores a cursor sets it for itself. Fixing it for the session would miss a later change to a stricter value.
- **Test:** `TestTheSinksCommitsStayDurableWhenTheServersSettingChanges`.
- **Cost:** one more query in each transaction.
