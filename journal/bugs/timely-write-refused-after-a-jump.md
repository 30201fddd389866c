# A timely write was refused after the cluster's clock jumped ahead

**Found by** an earlier review, and shown by an independent tester (a model).

**How it showed.** The replicas restarted with clocks an hour ahead. A write with 120 s to go, which an edge had held meanwhile, ended as late.

**Cause.** It had been stamped by the clock from before the jump, and a refusal was final.

**Fix.** A refusal proves that the write did not run. If it still has time by the gateway's count, the client reads the clock again and gives it a new number, up to twice.
It does so only if every write behind it in flight was refused in the same way. Otherwise order would break, and it ends as refused. So it does if the refusal is learnt from a receipt.

**What cannot be known.** A gateway that has rebooted has no count, and an HTTPS caller is not retried. Their writes are refused, even if an edge kept counting. To prefer that count would run writes late:
an edge whose machine was frozen for an hour beside right wall clocks tells the replicas just what a sound one tells beside clocks that are an hour ahead. So the later time holds, and the write is refused.
Its reason is now that [the time is unknown](../lost-count.md). `TestClocksSetAheadInAnOutageCallNoTimelyWriteLate` and `TestACountFromAFrozenMachineStretchesNoDeadline` in `internal/lab/sim` are the two cases.

**Test.** `TestATimelyWriteOutlastsAJumpOfTheClustersClock`, and Python's `test_a_write_that_is_refused_as_late_before_its_time_is_tried_again`.

**Cost.** None.
