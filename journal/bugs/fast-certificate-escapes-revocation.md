# A certificate from a fast clock escaped a revocation

- **Found by:** reading the documents, by a model.
- **How it showed:** A certificate was dated an hour ahead. Its name was revoked, and it could still write.
- **Cause:** A revocation covers the certificates that are dated before it, and both dates came from operators' clocks alone.
- **Fix:** Issuing compares its clock with the cluster's: it refuses a lead of over a minute, and waits out a smaller one. A revocation is extended to the cluster's date, and to any later certificate that the register has or an edge has met. The name's next certificate is dated after that.
- **Rejected:** Dating certificates by the cluster would put a name's new one before one that was issued offline. Refusing a revoked name's certificates while their dates lie ahead only delays a thief, and shuts out a replacement from the same machine.
- **Still open:** A machine that reaches no cluster issues at noon with a clock that says one, the name is revoked at half past twelve from another folder, and the certificate is first shown at two. The cluster sees the same if a right clock issued it at one, and must then serve it.
- **Tests:** `TestARevocationCoversACertificateFromAFastClock`, `TestNothingIsIssuedOnAClockThatIsAheadOfTheClusters`. `TestARevocationCoversAFastCertificateThatNobodyKnowsOf` is expected to fail.
- **Cost:** `credential revoke` ends up to 2 s later if an edge is silent. The plain revocation is in force before that.

**Checked independently, by a model:** The argument does not hold. The certificates look alike only because a later date is all that a new one needs. A folder that knows nothing of a revocation cannot have meant to undo it, so both may be refused.
Left to try: a certificate names the newest revocation of its name that its issuer knew, and a revoked name is served only with one that names the revocation in force. Issuing such a name again then needs the cluster or the revoking folder.
