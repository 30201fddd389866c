# A node that had just started believed a revoked replica

- **Found by:** an independent test, by a model.
- **How it showed:** A replacement, or an edge, started a second before it reached the replicas. A revoked certificate gave it false addresses, which it saved. It never reached a true replica again, and writes stopped for good.
- **Cause:** Neither had any revocation at its start, and a book was believed at once and for ever.
- **Fix:** `replace` puts the nodes' revocations and places in the new folder. An edge only tries a book's addresses until most replicas have sent it their revocations, and drops the book if its sender is among those.
- **Cost:** An edge that reaches only a minority saves no move.
- **Test:** `TestANodeThatHasJustStartedBelievesNoRevokedReplica`.
