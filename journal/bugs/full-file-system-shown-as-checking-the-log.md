# A replica on a full file system said that it was checking its log

**Found by** an independent test, by a model.

**How it showed.** A replica with an empty folder held up a cold start, and `status` said only "checking its log: 0 B of 0 B".

**Cause.** It was waiting for space for its first meta record, which only its own log said.

**Fix.** While a write waits for space, a starting replica's status says that its file system is full.

**Test.** `TestAReplicaThatCannotStartOnAFullFileSystemSaysSo` in `internal/replica/replicaserver`.
