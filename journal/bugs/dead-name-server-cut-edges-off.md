# One dead name server of two cut the edges off

- **Found by:** an independent test, by a model.
- **How it showed:** Each look-up took 5 s. After a rolling restart the edges had no link, and no write was acknowledged.
- **Cause:** A link had 2 s for its look-up, connection and handshake together. Each try gave up before the resolver turned to the second server.
- **Fix:** [A look-up outlives its dial](../host-names.md).
- **Test:** `TestALookupOutlivesTheDialsThatGaveUp` in `internal/base/dial`.
- **Cost:** A goroutine for each look-up.
