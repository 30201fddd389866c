# `authority retire` shut out clients that were in use

**Found by** an independent test, by a model.

**How it showed.** It succeeded while a device had a renewal that no edge had reported, while a second host had a copy of a credential that the first had renewed, and while `consume` ran with `--dir`. None of them could connect again.

**Cause.** Sightings, which can be lost, were the only record of renewals, and stood for one holder each. A credential from `--dir` was issued once.

**Fix.** The signer records each certificate in `signed.db` before it answers. A credential from before that record counts for one more lifetime.
In a rotation edges report every handshake, and an old certificate that is used after its successor counts for a day. A copy that makes no handshake in that time is still overlooked. Open connections cannot show it, since a client that has renewed keeps its old one.
A command that runs with `--dir` issues its credential again when the folder's authority changes.

**Tests.** `test/retire_test.go`.

**Cost.** One more synced write for each batch of certificates.
