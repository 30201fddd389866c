# `revoke --again` left out a name's old certificates

- **Found by:** reading the code, by a model.
- **How it showed:** A revocation failed in an outage, and was repeated with `--again`. A certificate that 0.5.0 had dated ahead still wrote.
- **Cause:** A second revocation covers those. It was made only after the first had succeeded, and the folder did not record that it was due.
- **Fix:** The folder lists such names in `revoked-all-dates.txt`, and `--again` and `restore finish` make the second revocation wherever it is lacking.
- **Test:** `TestARevocationThatIsRepeatedAfterAnOutageCoversAnOldFastCertificate`.
- **Cost:** One more question to each group in a revocation.
- **What cannot be fixed:** A group that returns cut off from all that have heard a revocation serves the name. It sees the same as if there had been none, so it could only stop serving whenever another group is away.
