# Several groups in one cluster

## The problem

No number of machines took a cluster past one log. Three clusters on the same five machines carried only a fifth more than one, so the way on was more machines, behind the same edges and authority.

## Choices

The options were judged on paper. Only those in bold were built.

| question | options | why |
|---|---|---|
| What decides a gateway's group? | A field in its certificate; a table in the first group; **a hash of its name, or a suffix of it** | A certificate can be issued again with another field, and a table can be changed or be out of reach. Either would let a retry meet a table that has never heard of it, and run twice. |
| How does an edge serve them? | One core that knows of groups; **one core for each** | Every queue, budget and timer in the core assumes one primary. With a core each, a stopped group can fill only its own, and the core did not change. The price is that a connection which reads another group needs a second presence there, as a guest. |
| Which topics are commands? | Whatever any gateway follows; **a list that `init` fixes** | A prefix that became a command later would already have records in other groups, which its listeners would never see. |
| What does a salvage make? | A new cluster; **a new history for one group** | One group's lost disks should not end the other groups' sessions. The gap in the commit numbers already tells a consumer that its cursor is from before. |
| How is it audited? | One observer that merges cursors; **one for each group** | The audit of a log is unchanged, and observers can have machines of their own. It adds one rule: a gateway has records in only one log. |

The simulator and the promise check each take one group of several, since groups share no state. The simulator sends it what belongs to another group, and the promise check reads it through cursors.

## Measured

All runs were on separate virtual machines, once each, with a passed audit. The fleets were uneven, on links whose own p99 is 115 ms. Each group had one consumer of everything, not shares.

**More machines.** One group on 8-core replicas already takes most of what 12 load machines can offer. So the replicas here had 2 cores, and the witnesses ran elsewhere. Each group had 100,000 gateways, and each rate lasted 10 s.

| groups, machines | p99 in ms, at so many thousand writes/s for each group | carried in overload |
|---|---|---|
| 1, 5 | 40: 168; 60: 178; 80: 705; 110: 1,507 | 127,000 |
| 2, 10, a later build | 40: 348; 60: 348; 80: 573; 110: 2,720 | 267,000, or 2.1 times |
| 4, 20 | 60: 418; 80: 1,393; 100: 1,212 | 493,000, or 3.9 times |
| 4, 20, a later build | 40: 201; 60: 483; 80: 688; 110: 2,589 | 533,000, or 4.2 times |

So what is carried grows with the groups. The highest step with a p99 within 250 ms grows less: 2.7 times for four groups, where 3.4 was wanted. Two groups had no such step.
The steps are coarse, and the p99 of several groups is that of the slowest, on machines whose speeds differ by up to a factor of two.

**The same five machines**, of 8 cores, with 300,000 gateways.

| groups | p99 in ms at 300,000 writes/s | 450,000 | 550,000 | 650,000 | carried at 650,000 |
|---|---|---|---|---|---|
| 1 | 135 | 166 | 250 | 299 | 645,000 |
| 4 | 162 | 295 | 819 | 1,819 | 641,000 |
| 4, a slightly earlier build | 389 | 348 | 504 | 1,868 | 638,000 |

Sharing machines is not free, as we had assumed. Four groups keep up with the load, but within 250 ms they carry only 55% of one group's rate, where 95% was wanted.
At 150,000 writes/s they keep the busiest machine 67-74% busy, against 45%. In the earlier run their p99 also had a spike about every 9 s. We suspect checkpoints, which all four take at about the same time, and have not checked.

**Faults**, with four groups on those 20 machines in three sites, and 306,000 gateways at 153,000 writes/s. No edge was lost.

| fault | p99 in the 10 s before | in it | after |
|---|---|---|---|
| One group has no quorum for 10 s; the figures are another group's | 274 | 244 | 244 |
| A site's seven replicas are killed, with two primaries among them | 283 | 381 | 287 |

Not run: eight groups, and 2,000,000 gateways. A load machine has ports for under 50,000.

**Eight groups**, at `b3aa2f3`, had 40 replica machines and nine edge machines in three sites, all of one core, for 15,000 gateways. At 35 s one site was destroyed, with 16 replicas and three edges.
No group stood still for more than 358 ms, and the audit of 393,351 records passed. The p99 from 20 s was 737, 1,343, 434 and 217 ms, and one write took 12.9 s, which was not traced.
The first two include the drill's own lateness, of 1 s at p99. The busiest edge's machine was over 90% busy throughout, and the busiest replica's 70-95%, at only 7,500 writes/s.
That fits [the limit below](#what-limits-the-next-factor-of-ten): the packets between edges and replicas hardly depend on the load.

## What sharing machines costs

This was counted on one 32-core machine at `9f264b5`, three times for each row. A drill with `--edges 12 --shards 6` ran for 11 s, and its 6,000 gateways offered 150,000 writes/s on ideal links.
All replicas were pinned to ten cores with `taskset`, and everything else to the other 22. The counts cover 4.5 s and come from `/proc`. Gateways write by datagram, so the TCP packets are those of edges, replicas and the audit.

| | thousand TCP packets/s | replicas' thousand reads and writes/s | replicas' cores | edges' cores | p50, ms | p99, ms |
|---|---|---|---|---|---|---|
| one group | 55-67 | 80-99 | 5.4-5.9 | 7.7-7.9 | 9-12 | 80-115 |
| four groups | 169-198 | 159-208 | 8.4-8.7 | 9.1-9.6 | 50-75 | 1,390-1,870 |
| four, with `Controller.Pace` four times as long | 113-126 | 134-147 | 7.9-8.3 | 8.2-8.6 | 27-37 | 623-885 |
| four, with `stateEvery` at 80 ms in place of 20 | 172-192 | 173-201 | 8.1-8.6 | 8.7-9.4 | 35-65 | 1,060-1,640 |

The latencies only rank the rows. The host was busy, the drill ran 38-111 ms late at p99, and with four groups it was still working off its start, at 161,000-167,000 writes/s.

**Four groups take three times the packets, and half as much processor time again at the replicas.** Each primary paces its edges as though it had the machines to itself. It takes up to 5,000 small batches a second,
and each goes to five replicas. That allows 25,000 packets a second for one group and 100,000 for four, before entries, answers and acknowledgements. A batch then holds 30 writes, or fewer than 8.
At the 70 µs that a packet cost on the separate machines, the 129,000 more that we counted would take nine cores.

A pace four times as long removed a third of the packets, which is half of the excess, but only 4% of the replicas' processor time. Rarer state frames gained nothing that we could measure: there are only 12,000 a second here.

## A pace for shared machines

The longer pace gained so little because it reached only the batches. **A primary made an entry whenever its pipeline was empty**, and otherwise after half of a commit, whatever the pace.
Each entry costs every replica a sync and several packets. So each group made entries as fast as the machines allowed, and took that time from the others.

The options below were run in turn on eight cores of a busy machine, which the replicas, the edges and the drill all shared. Unless a row says otherwise, there were six edges, three replicas in each group,
and 480 gateways on ideal links. A drill lasted 9 s, and the counts cover 4 s of it. Latencies include the drill's own lateness. Each cell is the range of three runs, or of four at 8,000 writes/s.

| option, for four groups | writes/s | thousand TCP packets/s | replicas' cores | p50, ms | p99, ms |
|---|---|---|---|---|---|
| no change | 8,000 | 46-58 | 3.2-4.2 | 7-16 | 39-79 |
| A: four times the pace and the wait between entries, but an empty pipeline never waits | | 43-53 | 3.2-4.2 | 10-17 | 74-101 |
| **B: four times the pace, which entries keep even in an empty pipeline** | | 36-38 | 2.7-3.4 | 9-14 | 26-130 |
| C: as A, but no longer than commits are delayed | | 39-54 | 3.5-4.1 | 7-18 | 33-101 |
| D: as B, but no longer than twice that delay | | 38-47 | 2.7-3.9 | 8-17 | 38-119 |
| no change | 16,000 | 39-44 | 4.0-4.2 | 48-70 | 203-471 |
| **B** | | 35-37 | 3.5-3.6 | 24-26 | 96-141 |
| E: as B, but no longer than four times the delay of a whole trip | | 35-37 | 3.5-3.7 | 27-31 | 81-114 |
| F: as E, ignoring the first 3 ms of delay | | 41-43 | 3.9 | 39-44 | 143-422 |

A pace that follows the delay needs no knowledge of machines, but a shortage of processor time hardly shows in the primary's trips. E reacts to any delay at all, so it would also hold back a group on machines of its own.
F would spare that group, and lost most of the gain.

So B was kept, with the factor taken from the addresses. Each edge counts the groups on each host and tells the replicas, since only edges hear of every group's moves. A host that goes by two names counts as two.
With a factor of one nothing changes: 1,000 seeds of the simulator gave the same counts before and after. Two rules were added to B, and were not measured by themselves.
The primary does not pause after an entry of a single batch, or a lone writer would wait at each write. And the pause does not count as a queue, or it would lower the grants.

| | writes/s | thousand TCP packets/s | replicas' cores | p50, ms | p99, ms |
|---|---|---|---|---|---|
| one group | 16,000 | 35-41 | 2.5-2.6 | 5-6 | 18-38 |
| four, before | | 42-59 | 3.9-4.0 | 20-50 | 168-213 |
| four, after | | 40-43 | 3.2-3.5 | 11-18 | 47-101 |
| four, before | 24,000 | 43-53 | 3.9 | 125-191 | 532-1,229 |
| four, after | | 37-40 | 3.3-3.5 | 18-40 | 124-143 |
| one group of five replicas, twelve edges | 16,000 | 44-54 | 2.9-3.0 | 13-36 | 56-126 |
| four such, before | | 64-70 | 4.2-4.3 | 307-348 | 2,589-3,703 |
| four such, after | | 62-64 | 3.8-4.0 | 58-130 | 223-393 |
| four, before | 3,000 | 38-40 | 4.2-4.3 | 4.2-4.8 | 17-20 |
| four, after | | 31-32 | 3.4-3.6 | 6.3-6.6 | 17-18 |

The price is 2 ms at the median under a light load, and at 500 writes/s there was no difference. More edges make the pace longer, and so should raise that price. Offered 54,000 writes/s, four groups carried 40,000-41,000 before and 52,000-57,000 after.
In six more pairs at each of 16,000 and 22,000 writes/s, other programs took up to two of the eight cores. The median p50 fell from 65 to 40 ms and from 176 to 90 ms, but the p99s overlapped: their medians went from 213 to 268 ms, and from 684 to 528.

**This does not show that the target is met, and the separate machines were not measured again.** Here four groups now stay within 250 ms at 24,000 writes/s and not at 30,000, while one group had 116-254 ms at 54,000.
What remains is largely the cost of each process: at 50 writes/s, twenty replicas took 2.5 cores and 26,000 packets a second, and five took 0.8 and 8,000, in one run each. That is a third of these eight cores, and would be far less of five machines' forty.

Checkpoints were not examined. Nor were trials of another primary, but in one overloaded run before the change, four groups changed primary 11 times in 5 s. A trial knows nothing of the other groups,
so it can put two primaries on one machine until the preferred replica returns 10 s later. That is a second suspect for the spikes every 9 s.

## What limits the next factor of ten

Packets, before bytes. On these machines a packet costs about 70 µs of processor time, most of it in the tunnel between them.

- **Every replica tells every edge its state, 50 times a second.** That grows as edges times replicas, whatever the load. By mistake the first run of four groups had 36 edges, 20 of them on the replicas' machines for the witnesses.
  An idle replica's machine was then 36% busy, and the four carried only about 300,000 writes/s. With 18 edges, and the witnesses elsewhere, they carried 493,000.
  Forty groups behind 120 edges would send 1.2 million such frames a second. Backups could speak less often, but the flow of copies and the choice of a replica to read from now rest on that beat.
- **An edge's writes are divided among the groups before they are batched.** Each batch is a packet to each of five replicas. The busiest 2-core machine was 80% busy at 10,000 writes/s and 87% at 127,000, since batches only grow to fill the time.
  In a profile at 70,000 writes/s, the replica's own process had half a core.

Both have one cure: an edge that serves only some of the groups. Gateways would then have to be sent to the right edges, which today they never need to be.
