# The least grant flooded a small pipeline

**Found by** the simulator, in seeds 161004760 and 120571162 at `cd3fe51`.

**How it showed.** A gateway had no outcome for over 10 s on a healed cluster.

**Cause.** Edges were granted at least 32 KiB, in front of a pipeline of 1 KiB. A trip took 2 to 7 s, so short leases ended while their writes queued.

**Fix.** The least grant is no larger than the pipeline. At `cd3fe51`, both seeds pass with a least grant of 1 KiB.

The oracle keeps its 10 s, and no longer takes any refusal for progress. Counting a gateway's own outcomes alone failed 8 of 4,000 seeds, and the six that were looked at had one slot for six to eight gateways, where P5 lets them wait.
So a refusal counts only if another gateway has had an outcome meanwhile.

A sweep then showed a second cause. An edge without room told a gateway to wait 15 s, since it reckoned a write of twenty grants as twenty trips. Any command passes in one, and is now booked so (`edge/shed.go`).

**Tests.** `TestLeastGrantDoesNotFloodASmallPipeline` and `TestWriteLargerThanTheGrantIsNotTurnedAwayForLong`.

**Cost.** None: a real pipeline holds 32 MiB.
