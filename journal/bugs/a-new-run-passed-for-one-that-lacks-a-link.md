# A new run passed for one that lacks only a link

**Found by** `TestReplicasThatKeepExitingAtTheirFirstWriteAreFenced` with `-stream 3`.

**How it showed.** Two replicas that exited every 0.3 s, and never stored anything, were not fenced in 16 s.

**Cause.** A replica that hears working backups and no primary counts as working, since only one link is at fault. A new run that met a backup first said so for a moment. The backup passed that on, and the primary put that replica's clock back. Healing goes by the same clock.

**Fix.** A run says so only once it has lasted for four timeouts.

**Test.** `TestReplicasThatKeepExitingAreFencedThoughEachRunMeetsTheBackupsFirst`.

**What remains.** By the code, one whose runs each last longer, beside a cut link to the primary, still counts as working.
