# A replica that had just started let revoked replicas and admins in

**Found by** an independent tester (a model).

**How it showed.** After a power cut, a replaced machine counted in the cold start and copied later records. With one other disk empty, an acknowledged write was lost. A revoked `admin.pem` ran `start --without`.

**Cause.** Revocations were only applied state, and the ports serve before the log is applied. If the power failed just after a revocation, no disk knew that it was committed. A restore of every disk forgot revocations for the same reason.

**Fix.** Each replica keeps all revocations that it has known to be in force in a file beside its data folder (package `blocklist`), and enforces it before any port serves.

- `credential revoke` and `replace` return once a majority has saved it. Every start needs one of those replicas.
- A replica learns a peer's list before that peer's first vote, and drops a revoked peer's vote in the same step.
- Edges are sent what the applied log lacks, and the primary commits it again.
- A missing or damaged file is made again from the checkpoint and the log.

Enforcing revocations that are logged and not committed was rejected: one that a view change discards would stay in force on some replicas. Taking revocations from edges was rejected, since a stolen edge could shut out every admin and replica.

**Tests.** In `test`: `TestARevokedAdminIsRefusedBeforeTheClusterHasStarted`, `TestAReplacedMachineHasNoVoteInAColdStart`, `TestAReplicaWithoutABlocklistTakesItFromItsLog`, `TestBlocklistsOutlastARestoreOfEveryDataFolder`.

**Cost.** A file of 29 to 58 bytes for each revoked name, and a second copy of the list in memory. One more round trip and 2 KiB in a peer's hello. A revocation returns one heartbeat and one sync later. The first start after the upgrade applies the log twice.
