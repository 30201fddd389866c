# Open: seeds that fail and have not been traced

**Found by** the simulator, in about 690,000 new seeds that ran while the code changed, from `b689c0df` to `5f41695f`. None has been seen on real processes.

| seed | what failed | what is known |
|---|---|---|
| 280535708, `-moves` | A replica dropped its copy of a committed entry. | It was still in the old view. The moving replica's old machine seems to have committed the entry in a later one, and the oracle reads that view from the new machine. With that one check off the run ends, and no other check finds a loss. So it may be a false alarm. |
| 280706872, 280709450, and 280568496 with `-moves` | A write took effect 6 to 184 ms late. | Nothing more. |
| 280582237 | A record was dated 20 s before the one before it. | Nothing more. |
| 280410283 with `-moves` | A gateway's writes waited 10 s. | 280429602 showed the same at `977cd489`, and in 280441929 with `-moves` a reader did. |
| 280464166 | A backup stayed behind for two minutes. | It fetched one checkpoint after another. |

In 280309657 the oracle alone was wrong: the write ran 32 ms before it was due, and the oracle had not allowed for the clock's lead. 280589027 has the same message. The oracle is unchanged.
280465118, 280493435 and 280549205 have a clock that is hours ahead, as [one fast clock](fast-clock-decides-behind-a-log-dated-ahead.md) can cause. That is not confirmed.

**Fix.** None has been tried.

**Test.** `TestSeedsThatHaveNotBeenTraced` in `internal/lab/sim` replays one or more seeds of each row, and is expected to fail. Seeds shift with the code.
