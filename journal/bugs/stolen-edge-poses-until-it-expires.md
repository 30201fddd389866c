# Open: clients accept a revoked edge's certificate

- **Found by:** reading the documents, by a model.
- **How it shows:** After `remove-edge --stolen`, a Go client still completes a handshake with a server that has that edge's certificate. A device that uses EST would also believe its `cacerts`; that was not run.
- **Cause:** Only nodes know the revocations, and an edge's certificate lasts five years.
- **Why it is open:** No fix has been tried. Short certificates for edges would bound the theft, but edges must outlive a stopped signer. A client that reaches only the thief cannot learn sooner. For EST, the old authority could sign the new one.
- **Test:** `TestAClientRefusesARevokedEdge` is expected to fail.
