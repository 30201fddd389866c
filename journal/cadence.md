# One wait for company, and not two

## The problem

A patient write waited twice: up to 3 ms at its edge's door, and then up to 5 at the primary, whose pause ends at some later event. The two clocks knew nothing of each other.
So an edge sent 330 batches a second for 220 entries, and a write waited 4 ms on average for batches that held only 3 ms of writes.

At everyday loads the servers' time follows those two counts, since each batch and entry [runs its code from cold caches](resting.md). Longer waits would lower them, but [the p99 has no room](patience.md#the-trade-against-the-p99).

## The rule

If all edges send at the same moment, the primary need not wait, and the whole wait can go to one larger batch.

- An edge with a steady flow of patient writes sends in **turns**, 6.5 ms apart, and says so with a `Turn` frame. Its door reads the sockets just before.
- The primary makes an entry when every edge of the last round has had its turn, or is 9 ms after its last.
- With the answers it tells each edge how early it was. The edge adds half of that to its next period, up to 1.5 ms. So all drift to the latest.

No clock is shared, and distance does not matter, since only arrivals are compared. A writer in a hurry waits for no turn, and its edge stops taking them. So does an edge whose grant runs short, or whose turns would be nearly empty or over 128 KiB.
No promise depends on any of this. It begins with format 7, so a cluster that holds 0.6.0 never sees the frame.

| option | against |
|---|---|
| Turns at multiples of the cluster's clock | Edges have that in whole milliseconds, and late by their distance. |
| An edge sends when its answer comes | It wakes once and not twice, but its writes then wait a whole period at the primary: 6 ms in all (est.). |
| The edge infers its earliness from its round trips | Where syncs vary by a few milliseconds, every edge would seem early, and none would move against the others. |
| The primary keeps a fixed beat, and edges aim just before it | No edge would wait for a slow one. But it needs a margin on every write, and a timer finer than Go's, and a miss costs a whole period. Not built. |

**The price:** an edge that is late holds up the others' writes for one round, by at most 2.5 ms and a tick. Where every edge is often late, as on a crowded machine, the median rises.

## Measured

`TestBusyEdgesComeTogetherAndTheirWritesWaitOnce` has five real uplinks and a real primary, on a simulated clock. Without turns it shows 222 entries and 333 batches a second, and median waits of up to 4.05 ms. With them it has under 160 of each, and under 3.8 ms.
