# A take-over left the group a replica short, or never ended

**Found by** an independent tester (a model).

**How it showed.** A healthy replica was revoked for a new machine behind a firewall, whose ports `move` had changed without a word, and for one whose copy was from before a restore. After `renew`, a take-over revoked nothing, and the new machine was shut out as a second copy.

**Cause.** The primary looked only at the other replicas. A copy that was long enough counted as caught up. The revocation covers only certificates from before the move.

**Fix.** The primary dials the new peer port first, and refuses if the old machine's certificate is newer than the move. `renew` refuses such a replica, and `move` may be repeated. A copy with nothing to append compares its last entry with the source's.

**Tests.** `TestNoReplicaIsShutOutForOneThatCannotBeDialled`, `TestARenewalDoesNotDefeatAMove` and `TestACopyOfAnotherHistoryNeverTakesOver`.

**Cost.** One connection for each request to take over. Only the primary's path to the peer port is tried.
