# On a full disk a consumer's commit waits for another consumer that is silent

**Found by** the simulator: `harrowgate-sim -moves -replay 386000936` at 2d24f66, seed 280161131 at 3c489f64, and later seed 215 of `TestSeeds`.

**How it showed.** A consumer that had read everything could not commit for over 10 s after the faults had ended.

**Cause.** Beyond 30% of the reserve a consumer's commit was logged only if it freed the oldest part of the log. Another consumer held that part, and was silent. In seed 215 that one has a keep-alive of 15 s and a single edge, so no lookout. At 0.3 s it sent a fetch that may wait for 15 s, on a link that loses 15% of frames, and it had not read on when the run failed at 17 s. The waiting commit was first refused at 38% of the reserve. In seed 280161131 the log was already at twice the reserve.

**Fix.** Such commits share one allowance, apart from the turns and allowances that opens need. It is renewed only up to 85% of the reserve. Beyond that there is one more for the whole shortage under one primary, and only while the quorum's file systems have their reserve free. Only the primary's choice of what to log changes, and no format.

The allowance up to 85% alone cured seeds 215 and 386000936, but not 280161131. The holder was left as it is: it cannot tell a lost fetch from a lack of records without more traffic while idle, and it may as well be stopped.

**Second fix.** Once that allowance was used up, such commits waited. Now one that passes the last record of its prefix needs no allowance of its own, and a client that keeps its highest commit reads on meanwhile. See [owning the reserve](../owning-the-reserve.md), which also replaced the turns.

**Test.** In `internal/replica`: `TestAConsumerThatCommitsOftenDoesNotWaitForTheOneThatHoldsTheLog`, and the three `TestCommitsThatFreeNothing…` for the bounds.
