# Running edges never learnt a revocation after a second restore

**Found by** an independent tester (a model).

**How it showed.** The replicas were put back to older snapshots and then to newer ones, while the edges ran on. A gateway that was revoked between the two wrote again.

**Cause.** An edge names the commit number through which it has all revocations. The replica believed that, up to its own position, though the number was of another history.

**Fix.** The replica believes only a number that its own log has reached and has not skipped.

**Test.** `TestAnEdgeLearnsRevocationsThatANewerSnapshotHas` in `test`.

**Cost.** A new link to a replica that is behind the edge gets the whole list, at 24 bytes a name.
