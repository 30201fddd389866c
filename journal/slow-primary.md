# When a slow primary gives way

These rules were replaced by [trials](leadership-by-trial.md).

## The problem

A primary that ran for a tenth of the time kept its role, since its beats still came, and the cluster ran at a tenth of its rate with no warning.

## Options

| option | why or why not |
|---|---|
| Backups complain when commits are slow | They cannot tell a slow primary from a full one, so overload would bring view change after view change. Not built. |
| The primary resigns whenever writes queue | The same. As a planted bug it made 13 primaries give way in 10 simulated seconds. |
| The primary judges itself against a yardstick | Chosen. |

For its processor and disk the yardstick is the backups, which do the same work. For its network there is none, so it uses its own past: writes queue, *and* the log grows more slowly than it did.
If every link slows at once, one primary gives way for nothing. Its successor is congested from the start, takes that as normal, and stays.

In [the runs](faults-at-peak.md), all 16 slowed primaries were replaced within 1.0 s. In three ramps to 600,000 writes/s none gave way.

## What failed

| on separate machines | cause | change |
|---|---|---|
| A capped primary stayed for 2.1 s at 150,000/s | Its cap made two backups lag, so it found no quorum fit to succeed it. It also ignored the edges' queues while it held bulk traffic. | It allows a second of lag, and allows for the time that it held. 0.2-0.7 s. |
| One stayed for 8 s at 400,000/s | The windows kept the queue at the edges. We infer that their fair queues, which send newcomers first, hid it. | An edge reports how long its backlog has stood. 0.8-0.9 s. |
| One that woke from a freeze logged that it had given way | It counted the freeze as evidence. | A pause restarts the evidence. |

## A limit

The successor is the replica with the newest log, not the fastest. Once it was a machine that could carry 335,000 of 400,000 writes/s. Being congested from the start, it stayed for 21 s.
On one machine a replica with a capped link stayed for 10 s in the same way. We would next try to let a replica that was lately degraded stand last.
