# `status --wait` expired leases during an outage of the edges

**Found by** an independent tester (a model).

**How it showed.** With a full table and the only edge down for 45 s, a monitor ran `status --wait` every second. Afterwards a newcomer took the slot of a gateway that had had no way to renew its lease.

**Cause.** The [first fix](edge-outage-expired-leases.md) only stopped idle entries. But any entry moves log time by up to a second, and each probe is one, with more for the sweep that it hurries.

**Fix.** While no edge is linked, the disk is not full and there is a session or a protected receipt, the primary gives every entry the log time of the one before.

**Test.** `TestAnOperatorsChangesAgeNoLeaseWhileNoEdgeIsLinked` (`internal/replica`).

**Cost.** None. No format change: log time could always stand still.

**A lead.** A first version held log time in a cluster without sessions too. That changed only the times of a new cluster's first entries, yet `TestLaggardThatAQuorumNeedsTakesACheckpointFirst` (`internal/lab/sim`) then met an election, with two replicas cut off and a third catching up over a narrow link. Hundreds of other seeds met none, with or without the change. Its cause was not traced.
