# A keep-alive was answered as renewed, and the session was evicted

**Found by** an independent tester (a model).

**How it showed.** With the log between 80% and 90% of its budget, a large holder's keep-alives were all answered `registered`. It lost its slot half a second after the last.

**Cause.** A holder's commands were kept out of the log and answered from applied state, which said OK to any live session. Leases freeze only from 90%. A batch that found no room in the queue was answered likewise, and so was a keep-alive on a frozen disk, whose lease then thawed with whatever it had left.

**Fix.** Without the log, a keep-alive for a lease is answered OK only if the lease is frozen and whole. Otherwise it is logged, or told `retry_later`. A client that waits for a write sends no keep-alives, so the primary logs one in place of its refused request once a third of the lease is gone, and edges pass on such a request at least three times in a lease. Freezing from 80% was rejected: dead sessions would fill the table.

**Test.** `TestAHolderKeepsItsLeaseWhileItsWritesAreRefused`, `TestAKeepAliveOnAFullDiskRenewsTheLeaseOnce`, `TestAKeepAliveThatFindsNoRoomInTheQueueIsPutOff` (`internal/replica`), and `TestARefusedClientReachesThePrimaryWithinItsLease` (`internal/edge`).

**Cost.** One keep-alive in the reserve for each lease that asks. A batch with a refused write makes one more trip to the apply lane, and its edge's later batches follow it. No format change.
