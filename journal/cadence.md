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

These are single runs on an idle machine of 32 cores, with logs in memory. The two builds differed only in whether edges took turns.

    TMPDIR=/dev/shm GOMAXPROCS=8 bin/swarm -harrowgate $PWD/bin/harrowgate -meters -gateways 2000000 -edges 6 -workers 6 -rate 200000 -warmup 2s -length 6s

| | servers' µs a write | the primary, % of a core | p50; p99, ms |
|---|---|---|---|
| 200,000 writes/s, without turns | 38.2 | 114 | 9.8; 18.3 |
| with them, just before | 34.3 | 83 | 11.4; 20.8 |
| 20,000 writes/s from 200,000 meters at three edges, without | 67.7 | 32 | 5.5; 9.9 |
| with them | 62.6 | 30 | 5.8; 9.9 |

So turns save about a tenth. Two later runs with them took 40.0 and 37.4 µs, so one pair is thin evidence. But on a busy machine they won four pairs of five, by 8 to 15%, and lost one by 1%.

**A wrong guess:** that the wait would not rise. It holds at 20,000 writes a second. At 200,000 the median rose by 1.6 ms, probably because each stage takes a larger entry whole before the next can begin. `rare` had a p99 of 121 ms, where it had 121 to 123 before.
`everyday` had 128 ms in one run, and 130 in its worst 10 s, where it had 127. That is at its target, with no room left. Its servers took 154 µs a write, as before, so turns show no gain there.

## Beside it

An edge's groups share its door, which goes by the least patient. A group that had had no write, or only a lone one, counted as in a hurry for ever. A group for commands is often such a one, and kept the door from resting over 1 ms.
Its patience now lapses 50 ms after its last write. That was found by reading, and was not timed.

## The rules as built

### How often

A batch or an entry costs packets, wake-ups and syncs however small it is, so a command may wait for others. Its **patience** is a sixteenth of its credential's usual time between commands at this edge, rounded down:

| usual time between commands | least time between the edge's batches | between the primary's entries |
|---|---|---|
| 128 ms or more, or not known | 2 ms | 4 ms |
| from 48 ms | 2 ms | 1.5 ms |
| from 16 ms | 1 ms | 0.5 ms |
| less, or four times in a row under 20 ms | none | none |

A batch has the least patience of its commands, and an entry that of its batches. So a fast writer takes the waiting commands along, and is itself slowed only for its first few writes.
Nothing waits for company at an edge where only one credential has written for 16 ms, while writes queue for the grant, or when batches are sent again to a new primary.
While all senders are patient, the datagram door reads its sockets up to 3 ms apart.
The primary's wait ends at its next event, which is at most 5 ms later. An edge follows its 4,096 most frequent senders, in 64 KiB.

An edge with about 2,000 to 70,000 writes a second for one group, all from the first row, sends them in **turns**, 6.5 to 8 ms apart, and its door reads just before each. The primary makes one entry of a turn from every such edge, and waits up to 9 ms after an edge's last.
It tells those that came early, which put their next turns off. So they come together, and a write waits only at its edge.

A grant also sets a **pace**: a busy edge leaves 0.2 ms for every connected edge between small batches, and at most a quarter of the trip aimed for. With under five edges there is no pause.

Where [groups](../docs/reference/groups.md) share machines, the pace is multiplied by the most groups on any one of a group's machines, up to 10 ms. Each edge counts them from the addresses that it dials, and tells the replicas with its pings.
Such a group's primary also leaves that time between entries that are not full, unless its last entry held a single batch. So four groups on five machines make about as many packets and syncs as one.
