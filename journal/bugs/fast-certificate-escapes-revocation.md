# Open: a certificate from a fast clock escapes a revocation

- **Found by:** reading the documents, by a model.
- **How it shows:** A certificate is dated an hour ahead. Its name is revoked, and it can still write.
- **Cause:** A revocation covers the certificates that are dated before it, and both dates come from operators' clocks. The command notices the escape only if its own register has the certificate.
- **Why it is open:** No fix has been tried. The cluster could give both dates, or a revocation could list serial numbers.
- **Test:** `TestARevocationCoversACertificateFromAFastClock` is expected to fail.
