# Clients went on trusting a retired authority, and `consume --last` never renewed

**Found by** an independent test, by a model.

**How it showed.** A gateway that had renewed in a rotation accepted an edge's certificate from before it, long after `retire`. A credential that only `consume --last` used ran out.

**Cause.** A certificate from a rotation pins both authorities, and nothing prompted another renewal. `--last` made its call without a client.

**Fix.** The Go and Python clients renew once they meet an edge that has finished the rotation. The signer allows that even if the certificate cannot last longer. `--last` keeps a client while it runs.

**Tests.** `test/retire_test.go`, and `test_clients_follow_a_rotation` in Python.

**Cost.** Each client renews twice in a rotation.
