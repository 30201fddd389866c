# `status --wait` expired leases during an outage of the edges

**Found by** an independent tester (a model).

**How it showed.** With a full table and the only edge down for 45 s, a monitor ran `status --wait` every second. Afterwards a newcomer took the slot of a gateway that had had no way to renew its lease.

**Cause.** The [first fix](edge-outage-expired-leases.md) only stopped idle entries. But any entry moves log time by up to a second, and each probe is one, with more for the sweep that it hurries.

**Fix.** While no edge is linked and the disk is not full, the primary gives every entry the log time of the one before.

**Test.** `TestAnOperatorsChangesAgeNoLeaseWhileNoEdgeIsLinked` (`internal/replica`).

**Cost.** None. No format change: log time could always stand still.
