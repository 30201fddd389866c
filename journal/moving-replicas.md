# Moving a replica under load

## The problem

Groups can start on five machines only if they can leave them later. The one way to move a replica was to kill it and `replace --host` it. The group was then a replica
short for as long as the new one took to copy the whole log, and every other node needed a new `node.toml` and a restart.

## Options

They were judged on paper, and only the last of each table was built.

| how the new machine gets its vote | against |
|---|---|
| A change of membership, through five, six and five replicas | It alters every quorum rule, the rules for old and empty disks, and the cold start. Those are the parts that have been hardest to get right. |
| A learner inside `vsr` | Every array and message there is indexed by replica, and two machines would have one index. |
| **Copy outside `vsr`, revoke the old certificate, and rejoin as a replica with an old disk** | The group is a replica short while it rejoins. |

The last adds no rule to replication. The copy has only committed entries, so it is a disk that the replica could have had. It is marked as not whole, because the old machine may have acknowledged more.

| how the others learn its address | against |
|---|---|
| In the log | This was the plan. But after a power cut the other replicas wait for the replaced one before they have any log to write to, and an edge that restarts needs the addresses before it can reach the log. Both would have needed a file as well. |
| Host names alone | It works, and `replace` still relies on it. But old and new cannot both run under one name. |
| **The replica tells its peers, they tell each other and the edges, and each keeps a file** | An edge that was down while all five moved needs a new `node.toml`. |

An address is dated by the certificate that came with it, so the later one always wins. A certificate older than the address is refused, which shuts the old machine out even where no revocation could be committed.

The copy runs at a set rate or at twice the rate at which the entries were written, whichever is more. A fixed rate would never end on a busy group, and no limit would take the source's network from writes.

## What went wrong

- With all of a group's new machines started at once, two of them passed the primacy back and forth for ever. Each primary stepped down so that its own replica could move, and the next did the same.
  The primary now gives one turn at a time, and is slow to give one or to step down in the first 3 s of its view.
- A mover bound its ports and did not answer on them. Every dial to it then took 2 s to fail, and a replica that had taken over spent that long finding the peers that had yet to move.
- Movers first copied in turn, to spare the sources. Each then had a longer log to copy, and a change of primary gave the turn to one that had not begun.
- Once they copied together, three quick changes of primary made one group's four movers leave their sources. They then copied no faster than the group wrote, probably all from one backup. A mover now returns to its own old machine.
- An edge kept its connection for reads to the old machine for as long as that ran, so the moved replica served it no reads. The audit of the first run below failed for that: three witnesses stood still.

## Measured

Four groups on five 8-core virtual machines were spread over those and fifteen 2-core ones, under 300,000 gateways at 150,000 writes/s. The new machines started together at 40 s. Each row is one run.

| design | p99 in ms, for each 10 s from 30 s | moves done by 100 s |
|---|---|---|
| a group's movers copy in turn, at 64 MiB/s each | 188, 178, 211, 2,163, 426, 274, 197, 172, 193 | 3 |
| they copy together, at 96 MiB/s from each machine | 182, 582, 328, 207, 184, 199, 195, 256, 307 | 10 |
| they keep to their own old machines, at the default rate | 139, 143, 180, 145, 186, 141, 139, 172, 164 | 8 |

In the second and third runs the audit passed, and all fifteen moved, the last three or four only after the load had ended. Each was serving 0.5 to 3.5 s after its old machine was shut out.
The second run's copy took the old machines to 227 MB/s of the 250 that they can send. The third is today's design, and its p99 stayed within 34% of its first window's. It also had other changes to the write path, which lowered that first window.
