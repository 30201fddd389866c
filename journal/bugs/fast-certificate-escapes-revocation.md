# A certificate from a fast clock escaped a revocation

- **Found by:** reading the documents, by a model.
- **How it showed:** A certificate was dated an hour ahead. Its name was revoked, and it could still write.
- **Cause:** A revocation covers the certificates that are dated before it, and both dates came from operators' clocks alone.
- **Fix:** Issuing compares its clock with the cluster's: it refuses a lead of over a minute, and waits out a smaller one. A revocation is extended to the cluster's date, and to any later certificate that the register has or an edge has met. The name's next certificate is dated after that.
- **Rejected:** Dating certificates by the cluster would put a name's new one before one that was issued offline. Refusing a revoked name's certificates while their dates lie ahead only delays a thief, and shuts out a replacement from the same machine.
- **Second fix:** A certificate from a machine that reached no cluster still escaped, if nothing knew of it. An independent review, by a model, showed that this was not unavoidable. Such a certificate now names the revocations that its folder knew, and any other covers it. [The decision](../naming-the-superseded-revocation.md) has the options.
- **Limit:** Certificates that 0.5.0 has signed name nothing, and must keep working after a name is issued again. Nodes' certificates name nothing either, since a replica that is renewed in an outage must be able to start.
- **Tests:** `test/fast_clock_test.go`. `TestARevocationCoversAnOldFastCertificateThatNobodyKnowsOf` shows the limit, and is expected to fail.
- **Cost:** `credential revoke` ends up to 2 s later if an edge is silent. The plain revocation is in force before that. The ticket of a certificate that was issued offline has 3 more bytes, and 9 for each time that it names. A name that one folder revokes and another issues offline needs `credential revoke --keep`.
- **A missing warning:** An independent test, by a model, found that an offline issue did not warn if its own folder had revoked the name too. It now warns of every name with a past: `TestAnOfflineIssueWarnsOfANameThatItsOwnFolderHasRevokedToo`.
