# A lost answer was awaited for up to 22.5 s

**Found by** reading, when [the wait was named](../naming-the-wait.md#the-cost).

**How it showed.** Behind queues of 3 to 20 s, a gateway's next repeat could come 6 to 18 s after the answer that it had missed.

**Cause.** The edge named twice the queue's delay, and a gateway adds up to half. A repeat was told the whole time again, however near its turn was.

**Fix.** The edge estimates the time to the request's turn, from the bytes ahead of it and its cohort's speed in the last second. It names no more than, with that half, ends 5 s after the turn. Gateways need no change.

**What failed.** The first estimate was the age of the queue's oldest request, less the request's own. That is too short while the queue grows, so gateways repeated more, and `TestAnOverloadCostsNoThroughput` carried 0.86 in place of 1.01. After one burst it is far too long.
The cohort's speed alone is too low if another cohort is about to finish, so the whole queue's time bounds it.

**Test.** `TestAGatewayWhoseAnswerIsLostRepeatsSoonHoweverLongTheQueue`.

**Cost.** In a queue of over 10 s a gateway may repeat once more. The simulator's two overloads carry what they did: at least 1.00 and 0.79, against 0.99 and 0.76. It has not run on real processes.

**What remains.** It is an estimate. If the cluster suddenly gets faster, or the edge dies, a gateway still sleeps for the time that it was told.
