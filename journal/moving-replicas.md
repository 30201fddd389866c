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
- The copy asked for one piece at a time, and from another site it was slower than a busy log. See [Copying from another site](#copying-from-another-site).
- An operator's copy of `cluster.toml` from before a move found no primary whenever the moved replica led. Replicas now list the moves that they know of in their status, and commands follow them (ac5f625).

## Measured

Four groups on five 8-core virtual machines were spread over those and fifteen 2-core ones, under 300,000 gateways at 150,000 writes/s. The new machines started together at 40 s. Each row is one run.

| design | p99 in ms, for each 10 s from 30 s | moves done by 100 s |
|---|---|---|
| a group's movers copy in turn, at 64 MiB/s each | 188, 178, 211, 2,163, 426, 274, 197, 172, 193 | 3 |
| they copy together, at 96 MiB/s from each machine | 182, 582, 328, 207, 184, 199, 195, 256, 307 | 10 |
| they keep to their own old machines, at the default rate | 139, 143, 180, 145, 186, 141, 139, 172, 164 | 8 |

In the second and third runs the audit passed, and all fifteen moved, the last three or four only after the load had ended. Each was serving 0.5 to 3.5 s after its old machine was shut out.
The second run's copy took the old machines to 227 MB/s of the 250 that they can send. The third is today's design, and its p99 stayed within 34% of its first window's. It also had other changes to the write path, which lowered that first window.

## Copying from another site

At 10aeef3 a move failed on separate machines with 10 ms round trips between sites, under 300,000 gateways at 150,000 writes/s. The log grew by about 550 entries and 45 MB a second, so the copy's pace was 1,100 entries/s.
It made about 850 from the old machine in its own site, and 320 to 470 from a backup in another. After 47 s it had not caught up.

The mover asked for 2 MiB, waited for the answer, slept out the pace, and only then wrote to its disk. The source's read, the round trip, the transfer and the write all added up, and the write came on top of the pace.

| option | against |
|---|---|
| Larger pieces | The steps still add up, and each piece holds the source's network for longer. |
| A goroutine that fetches while another writes | It still waits a round trip for each piece, and the simulator could no longer repeat a seed. |
| The source pushes, and the mover reads at its pace | At a low rate the source would wait on a full socket for longer than its write timeout. |
| **Each request leaves when the pace says, with up to eight unanswered** | The source must remember where the last piece ended, since the mover cannot know that in advance. |

Only the last was built. A near source has one or two requests at a time, and a far one as many as the pace needs. A copy that was held up makes up for eight pieces at most.
Each process works on one piece, and the others wait in socket buffers: about 16 MiB at most.

A checkpoint was copied at the set rate alone, and its source drops it two checkpoints later. So a low rate on a busy group began again for ever. Once the source has a newer one, the rest now goes without pauses.
That still needs the pause after one piece, 2 s at the lowest rate, to be shorter than the time between two checkpoints.

`go test -v ./internal/replica/moving` runs the real mover and source in virtual time, with that log, 7 ms for each read or write of a piece, and a network of 250 MB/s.

| round trip | entries/s before | entries/s now |
|---|---|---|
| 0 | 870 | 1,142 |
| 10 ms | 796 | 1,126 |
| 30 ms | 498 | 1,102 |
| 60 ms | 320 | 1,074 |

The next runs had real processes on four cores and one shared disk: three replicas, an edge, and 550 writes/s of 82 KB. A backup moved at the default rate, 10 s into the load.
A patch to the mover held each of its requests back for the round trip, so TCP saw no delay. Each cell is one run.

| round trip | entries/s before | took over after | entries/s now | took over after |
|---|---|---|---|---|
| 10 ms | 797 | 24.9 s | 1,143 | 13.0 s |
| 30 ms | 575 | not in 35 s | 1,115 | 13.4 s |
| 60 ms | 367 | not in 35 s | 1,121 | 15.5 s |

The writes kept their rate in all six. Their p99 during the copy was 52, 13 and 6 ms before, and is 13, 29 and 12 ms now. With no copy it ranged from 11 to 154 ms on that busy machine, so these runs do not show what the copy costs them.
