# A replica's pending revocation was committed when it should wait, and waited when it should not

**Found by** an independent tester (a model).

**How it showed.** `credential revoke replica-2 --keep` during an outage promised that the next command would commit it.
None did, and the old machine rejoined. And after an abandoned `replace`, with the old `node.pem` put back in the folder,
a `status` shut the repaired replica out while it rebooted.

**Cause.** `replace` and `revoke --keep` record the same name and time. Which of them had asked was guessed from the date
of the certificate in the folder.

**Fix.** `credential revoke` also lists a replica's revocation in `authority/revoked-ordered.txt`. While a replica is silent,
only those are committed. One that would shut out a replica which answers is still struck out, with a warning.

**Tests.** `TestAReplicaThatIsRevokedByNameInAnOutageIsShutOutByTheNextCommand` and
`TestPuttingTheOldCertificateBackInTheFolderDoesNotRevokeIt` in `test`.

**Cost.** One more file in the operator's folder, which earlier versions ignore.

**Since 0.5.0.** No command commits pending revocations on the side, and `revoked-ordered.txt` is not used. The operator repeats the revocation. The first test is now `TestAReplicaThatIsRevokedByNameInAnOutageIsShutOutWhenThatIsRepeated`. See [the directory](../directory.md).
