# An outage of the edges expired leases

**Found by** an independent tester (a model).

**How it showed.** With a full table and every edge down for longer than a lease, a newcomer took the slot of a gateway that had kept sending keep-alives.

**Cause.** The primary moved log time with empty entries while any session existed, whether or not anybody could reach it.

**Fix.** While no edge is linked and there are leases to lose, it proposes empty entries only for work that is hurried, or on a full disk, where leases are frozen.

**Test.** `TestNoLeaseRunsOutWhileNoEdgeIsLinked` (`internal/replica`).

**Cost.** Records do not age meanwhile, as they do not while the cluster is down. No format change.
