# A process that was left on a host was taken for the replica that moved back

**Found by** an independent test, by a model.

**How it showed.** A `spread` back to earlier hosts failed half-way, and `status` then said NO PRIMARY of a cluster that served. The replicas that had been shut out there were still running.

**Cause.** Commands took whatever answered at a move's new address for the replica, unless it said that it was still copying.

**Fix.** An answer counts only if its certificate is no older than the move. `status` says to stop the other process.

**Test.** `TestAProcessThatWasLeftOnAHostIsNotTakenForTheReplicaThatMovesBack`.
