# A file of mixed formats lost a certificate

**Found by** an independent test, by a model.

**How it showed.** `enrol --trust` accepted a PEM file that was joined with one in UTF-16, DER, PKCS #7 or OpenSSL's trusted form, or with one whose BEGIN line was damaged. The second factory's devices could not enrol.

**Cause.** The reader passed over all that was outside PEM blocks, and over blocks of other types.

**Fix.** `enrol` and `authority install` refuse such a file, with the cause. Comments and keys between the certificates are still allowed.

**Test.** `TestAJoinedTrustFileIsReadWholeOrRefused`.
