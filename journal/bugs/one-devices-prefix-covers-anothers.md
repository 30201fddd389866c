# One device's prefix covered another's

**Found by** two independent testers (models).

**How it showed.** A fleet with `PS12` and `PS12/1` was issued with `commands/{name}/`. The first got the second's commands, and could write its readings.

**Cause.** The name went into the prefix unchecked.

**Fix.** `credential issue` refuses if a pattern gives one name a prefix of another's, in the list or among the register's certificates that are in force. Escaping the name was rejected, since it would change the topics of devices that exist.

Another tester got past that by issuing a revoked name again with its topics "as before". So prefixes that are kept are checked too, unless the name still has them: a rotation gives nobody more than they had.

**Tests.** `TestNoDevicesPrefixCoversAnothers` and `TestAPrefixThatIsKeptFromARevokedCertificateCoversNobodys` in `cmd/harrowgate`.

**Cost.** Such names need another separator. Issuing a prefix that has the name in it reads the whole register.
