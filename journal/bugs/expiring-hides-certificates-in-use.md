# `credential list --expiring` hid certificates that devices were using

**Found by** an independent tester (a model).

**How it showed.** A fleet was issued again and the new files were not installed. The list was empty, though the devices' certificates ended in 30 days.

**Cause.** Only each name's newest certificate was looked at.

**Fix.** Every certificate that is not revoked is listed, an older one as `replaced`.

**Test.** `TestListGivesEachCertificatesEnd` in `cmd/harrowgate`, which had required the omission.

**Cost.** A rotation that is never finished with `revoke --keep` stays in the list.
