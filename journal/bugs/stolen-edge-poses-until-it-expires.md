# Clients accepted a revoked edge's certificate

- **Found by:** reading the documents, by a model.
- **How it showed:** After `remove-edge --stolen`, a Go client still completed a handshake with a server that had that edge's certificate. The manual's script for EST saved whatever authority such a server sent.
- **Cause:** Only nodes knew the revocations, an edge's certificate lasts five years, and `cacerts` is the edge's own word.
- **Fix:** The authority lists revoked edges in the certificates that it signs, and the other edges get such a certificate at once. The Go and Python clients store what they see there. The script takes its authorities from a message that the device's present authority has signed. [The decision](../telling-clients-of-a-stolen-edge.md) has the options.
- **Still open:** A client that reaches only the thief sees exactly what it would see if the edge had not been stolen, and must then write without the signer. Stock clients read no such list. Short certificates would bound both, but would shut out a healthy cluster whose signer is down, so they were not built.
- **Tests:** `TestAClientRefusesARevokedEdge`, `test_a_revoked_edge_is_refused`, `TestTheManualsScriptTakesNoAuthorityFromAStolenEdge` and `TestAChangeOfAuthorityEndsAStolenEdgeForEveryClient`. A client that reaches only the thief can learn nothing, which the security reference states as a limit.
- **Cost:** About 30 bytes in each certificate for each revoked edge, and one full handshake for each client after a revocation.
