# A joined file of certificates lost one in silence, and an empty one stopped all renewals

**Found by** an independent test, by a model.

**How it showed.** Of two certificates that were each saved with a byte order mark, `enrol --trust` took only the first. After the last factory was deleted from `factories.pem`, the signer served nobody.

**Cause.** The PEM decoder passes over what it cannot read. A file without certificates was an error, which every exchange with an edge met.

**Fix.** One reader splits a file at each block's start, and refuses it with the line if a block cannot be read. An empty list of factories is none, and a damaged one stops only enrolments.

**Tests.** `TestAJoinedTrustFileIsReadWholeOrRefused`, and `TestDeletingTheLastFactoryStopsOnlyItsEnrolments`.
`TestAFileThatWasJoinedByHandIsNotPartlyRead` shows the same for `factories.pem` and credentials, which at first were not checked for other formats.
