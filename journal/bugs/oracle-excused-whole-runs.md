# The simulator excused every late write of a run

**Found by** a review.

**How it showed.** One jump of a monotonic clock turned off the check of true deadlines for the rest of the run. One loss of the cluster's clock, or any planned upgrade, gave every write slack.

**Fix.** `mayRunLate` gives each write its own.

| event | writes | slack |
|---|---|---|
| No replica knows the clock | Those handed over before that ended | How far most wall clocks have been set back |
| An upgrade from format 2 | Those handed over before the switch | How far the date may have fallen |
| A monotonic clock jumps | Those that take effect afterwards; for a gateway's clock, its own | The size of the jumps |

A jump is not limited to the writes that span it. The count that it spoils is passed on, and sets later deadlines.

**Test.** The sweeps, whose oracle this is.

**Cost.** None.
