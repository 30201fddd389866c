# A certificate from a fast clock escaped a revocation

- **Found by:** reading the documents, by a model.
- **How it showed:** A certificate was dated an hour ahead. Its name was revoked, and it could still write.
- **Cause:** A revocation covers the certificates that are dated before it, and both dates came from operators' clocks alone.
- **Fix:** Issuing compares its clock with the cluster's: it refuses a lead of over a minute, and waits out a smaller one. A revocation is extended to the cluster's date, and to any later certificate that the register has or an edge has met. The name's next certificate is dated after that.
- **Rejected:** Dating certificates by the cluster would put a name's new one before one that was issued offline. Refusing a revoked name's certificates while their dates lie ahead only delays a thief, and shuts out a replacement from the same machine.
- **Second fix:** A certificate from a machine that reached no cluster still escaped, if nothing knew of it. An independent review, by a model, showed that this was not unavoidable. Such a certificate now names the revocations that its folder knew, and any other covers it. [The decision](../naming-the-superseded-revocation.md) has the options.
- **Third fix:** Certificates that 0.5.0 has signed name nothing, and must keep working after a name was issued again. So from format 7 on, `credential revoke` also revokes a second name, "NAME (its old certificates)". That covers those which name nothing, and a revoked name's next certificate always names a time. A second name travels by every way that a revocation does, and survives a later `--keep`.
- **A mistake in that fix:** An independent test, by a model, issued the name again from another folder while one group was down. The issuer took the failed question for "not revoked", named no time, and the certificate was refused for good. It now names a time unless every group says that the name has no revocation: `TestANameThatIsIssuedAgainWhileAnotherGroupIsDownGetsIn`. Naming one always would add 9 bytes to every datagram.
- **Rejected for that:** A flag on the revocation would change the log, the checkpoint, `revoked.bin`, backups and three links. A new field in all certificates is dropped by the signer of 0.6.0, which would shut devices out. A pattern in the revocation's last digits would be met by chance in a large fleet's old ones.
- **Limit:** Nodes' certificates go by their dates, since a replica that is renewed in an outage must be able to start. `credential revoke --again` repeats only the dates.
- **Tests:** `test/fast_clock_test.go` and `TestARevocationCoversAnOldFastCertificateThatNobodyKnowsOf`.
- **Cost:** `credential revoke` ends up to 2 s later if an edge is silent. The plain revocation is in force before that. The ticket of a certificate that was issued offline has 3 more bytes, and 9 for each time that it names. A name that one folder revokes and another issues offline needs `credential revoke --keep`.
- **A missing warning:** An independent test, by a model, found that an offline issue did not warn if its own folder had revoked the name too. It now warns of every name with a past: `TestAnOfflineIssueWarnsOfANameThatItsOwnFolderHasRevokedToo`.
