# The server's timeouts stopped a following sink

- **Found by:** an independent test, by a model.
- **How it showed:** with a `lock_timeout`, adding an index ended the sink. With a `statement_timeout` and a slow trigger, it repeated one COPY for good.
- **Cause:** the sink listed the errors that pass, and took all others for final. It bounded a transaction by the time that sending took, which does not show the server's work.
- **Fix:** it lists the errors that need a person. A transaction has a bound on its rows, which starts low, doubles while transactions are quick, and falls after a timeout. The one transaction after a salvage cannot be divided, so it lifts the server's timeouts, and doubles its own after each.
- **Test:** `TestAFollowingSinkOutlastsTheServersTimeouts`.
