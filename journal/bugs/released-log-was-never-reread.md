# Damage to the log that a restart needs was never found

**Found by** an independent test, by a model.

**How it showed.** Released records after the last checkpoint were spoilt under two running replicas of three. `status --wait` succeeded each time, and after a restart the cluster could not start.

**Causes.** The scrub began at the oldest retained entry, though a restart applies everything after the checkpoint. And it began again only once it had nothing left to read. So in a cluster that commits an entry every 250 ms, it followed the end of the log for ever and reread nothing.
The second cause showed only when the first script still failed after the first fix, whose simulated test had passed.

**Fix.** A pass of the scrub has a fixed end, and begins no later than the checkpoint. A hole among released entries after the checkpoint, or damage to the checkpoint, makes the replica write a new one. Until then it is not whole.

**Tests.** `TestDamageToReleasedEntriesThatARestartNeedsIsMended` and `TestTheScrubBeginsAgainThoughWritesGoOn`, in the simulator.

**Cost.** A busy replica now really reads up to 8 MiB/s. The two meta records and the older checkpoint are still not reread; a restart needs neither one of them alone.
