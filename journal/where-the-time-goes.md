# Where the time goes, on thirty machines

One machine carries 15% of [the target's load](the-whole-target.md), over a network that costs nothing. [The last runs on thirty](thirty-machines.md#the-final-code) missed the rows for commands and alarms, and no two builds ever ran on one set of machines.

## The questions

They were written down before the machines were started.

1. With [paced commands](pacing-commands.md) and [a group for commands alone](a-group-for-commands.md), which rows of the target hold in `ten-million`, `power-cut` and `ordered`? Neither change has met a real network, and the second cannot be measured on one machine.
2. What does release 0.6.0 (`9cc0fc74`) do on the same machines, under the same drill program?
3. In the peak, the alarms, the million commands and the loss of a site, are the machines computing, sending, writing or waiting? Which finish last, and why? How far is that from the hardware's limit?
4. If time is left: what breaks first beyond the target?

The smallest cluster that answers them is the target's own: thirty machines of 8 cores in three sites. The drill needs twenty more for gateways, since fifteen ran late in the power cuts, and one for each group's audit.

## The runs

All ran within an hour on one set of virtual machines, by [bench/target](../bench/target/README.md), each on a new cluster. The sites were 10 ms apart, and the drill program was always that of `dd8b2027`.
Release 0.6.0 had four groups of five. The other builds had a fifth for commands, on five machines that otherwise have only an edge. Disk budgets were 7 GiB.

**The machines were uneven.** Their processors differed by up to twice. Their hosts withheld 6 to 13% of the cores on average, and up to half of one machine's. The network ran through tunnels on their own cores.
Each cell below is one run, and runs 1 and 7 show how far two runs of one build differ.

| build | what it is |
|---|---|
| 0.6.0 | `9cc0fc74` |
| first | `dd8b2027`. In runs 7 and 8 each primary also logged its grants four times a second. |
| second | `d54a1db0`, with the change of pacing that became `d5ec21f2` |
| third | `d5ec21f2`, with the change that became `3706e88e`. That showed no clear gain, and was reverted. |

Times are p99s, of the worst group of gateways. A miss is in bold.

| `ten-million` | target | run 4: 0.6.0 | run 1: first | run 7: first | run 10: second |
|---|---|---|---|---|---|
| everyday | 215 ms | 164 | 195 | 201 | 174 |
| peak | 2 s | **2.05** | 2.00 | 0.27 | 0.36 |
| site lost at the peak | 5 s | 3.9 | 4.5 | 3.4 | 3.6 |
| longest gap | 2 s | 1.26 | 0.43 | 0.65 | 0.21 |
| a command stored at the peak | 250 ms | **426** | 114 | 114 | 124 |
| the same with the site lost | 250 ms | **446** | **266** | **258** | **260** |
| a million commands: stored | 250 ms | **508** | **8,650** | **8,520** | 170 |
| heard after their commit | 2 s | 1.5 | 1.6 | 0.9 | 1.2 |
| other writes meanwhile | 215 ms | **647** | **240** | 201 | **246** |
| primaries that the lost site had | group 0's | **one, but not group 0's** | group 0's and one more | the same | the same |

| `power-cut`, with group 0's primary lost | target | run 5: 0.6.0 | run 2: first |
|---|---|---|---|
| 2,400,000 alarms | 5 s | 1.6 | 2.2 |

| `ordered`: a million fleet commands | heard after the commit; the target is 2 s | heard after the send | other writes; the target is 215 ms | other writes before it |
|---|---|---|---|---|
| run 6: 0.6.0, whose senders were not spread | **7.7 s** | 11.1 s | **10.0 s** | 166 ms |
| run 3: first | **12.2 s** | 13.2 s | **233 ms** | 160 ms |
| run 9: second | **4.5 s** | 11.8 s | **231 ms** | **227 ms** |
| run 11: third | **3.7 s** | 14.2 s | **365 ms** | **266 ms** |
| run 12: first, with the short exchange | **9.7 s** | 14.8 s | **229 ms** | **217 ms** |
| run 13: third, with the short exchange | **3.2 s** | 12.6 s | 215 ms | 170 ms |

No audit found a write lost, doubled or out of order. Two runs did not pass: run 8 [left writes pending](#beyond-the-target), and **run 1 could not be checked in full**.
There a race in the rig left one machine with the settings from before the split, and its witness, started late, did not read its replica to the end. The race is mended.

## The limit

The bare machines were measured first, with `bench/target/links` and `dd`.

| resource | measured |
|---|---|
| datagrams echoed by one machine to four others | 160,000 to 200,000 a second on four of five machines, and 80,000 on the fifth |
| datagrams sent by an edge to its region's load machines, before its interface drops some (run 8) | about 110,000 a second |
| one stream between sites | 75 and 88 MB/s, and 8 to one machine. Three streams carried 261. |
| a disk | 220 to 385 MB/s. A synced write of 64 KiB took 1 to 2.6 ms, and 5 and 8 ms on two. |

A write needs its gateway's link, which takes 80 ms typically and 115 at p99. It then needs about 22 ms for two round trips between sites and a sync. So **no p99 can be under about 135 ms.**
A phase cannot end before its last write has fallen due and made that trip. The table also gives the least time for the same work if it all came at once, by the resource that would take longest.

## The table

Times count from the phase's start, in seconds. The first three phases are of run 10, the alarms of run 2, and the fleet commands of run 9. `bench/target/phases.py` prints these figures.

| | the peak's first 10 s | its last 10 s, with a site lost | a million commands, until heard | 2,400,000 alarms | a million fleet commands, until heard |
|---|---|---|---|---|---|
| the work | 10 million writes | 10 million | 1 million in 10 s | all due in 3 s | all sent at once |
| **the limit** | 10.1 | 10.1 | 10.2 | 3.1 | 2.1 |
| if it came at once | 2.4: 675 MB to each disk | 2.4 | 2.2: 7 datagrams each from 30 edges | 1.2: an answer each from 20 edges | 2.1: 6 datagrams each |
| half were done | 5.2 | 5.6 | 5.2 | 1.9 | 6.0 |
| 90% | 9.2 | 9.7 | 9.3 | 3.6 | 9.8 |
| 99% | 10.1 | 11.3 | 10.1 | 4.2 | 11.8 |
| the last | 19.5 | 14.7 | 10.1 | 9.6 | 12.8 |
| **99%; the last, against the limit** | 1.0; 1.9 times | 1.1; 1.5 | 1.0; 1.0 | 1.4; 3.1 | **5.6; 6.1** |
| half; 90%; all of the 20 load machines had their last answer | 13.8; 16.6; 19.5 | 13.6; 14.4; 14.7 | 10.1; 10.1; 10.2, until stored | 6.4; 7.4; 9.6 | not recorded |
| one request: typical; slowest 1% | 0.14; 0.34 | 0.23; 3.5 | 0.32; 1.2 from its commit | 0.27; 2.2 | 0.88; 4.5 from its commit |
| 0.6.0: half; 90%; the last | 5.4; 9.3; 19.4 | 5.8; 9.8; 13.7 | 5.3; 9.4; 10.4 | 1.9; 3.1; 7.3 | 5.0; 9.0; 12.8 |

The cluster's machines have no share of their own to finish, since any edge serves any gateway. So the row of machines is of the load machines, each of which stands for a part of the fleet at six edges.

What the cores of the cluster's running machines did until the 90%, in percent, from the kernels' counters:

| | the peak | site lost | commands | alarms | fleet commands |
|---|---|---|---|---|---|
| computing: the nodes' own code | 18 | 20 | 14 | 17 | 16 |
| sending: the kernel and the tunnels, with the kernel's work for the disks | 27 | 28 | 26 | 29 | 27 |
| idle while a disk was busy | 2 | 2 | 2 | 1 | 2 |
| waiting for their host | 8 | 8 | 8 | 6 | 11 |
| idle, waiting for the network or for work | 44 | 40 | 49 | 46 | 43 |
| the audit's witnesses | 2 | 1 | 1 | 1 | 1 |
| the busiest replica's applying, in percent of its one lane | 76 | 88 | 47 | 44 | 76 |
| a write's mean wait at its edge for the primary's answer, in ms; everyday it is 33 | 53 | 314 | 42 | 251 | 52 |

At the peak an edge took 1.1 cores for 33,000 writes a second, and a replica 1.2 for 250,000. A third of an edge's profile is system calls. A replica's is flat.

| phase | why the last were last |
|---|---|
| the peak | A fault: they were still unanswered when the site was lost, and then shared the next phase's queue. In run 1 the p99 of 2 s came from checkpoints and four changes of primary. |
| site lost | A slower machine, for which others waited. In all four runs the group that fell furthest behind had three replicas left, one of which had lost 3 to 4 of its 8 cores to its host. |
| commands | Nothing: the last were sent last. |
| alarms | A fault, and then a slower machine. About a third first tried a dead edge. One group changed its primary twice, and an edge on its slowest machine dropped up to 11,600 packets a second. |
| fleet commands | Waiting for others. Edges held wake-ups back while their trips through group 0 were slow. That group's first primary applied for 85% of the time, and then gave way. |

## The misses, and what stands in the way

| miss | cause | state |
|---|---|---|
| The million commands were stored after 8.5 s, where 0.6.0 took 0.5. | [Pacing](pacing-commands.md) took the jitter of three sites for its own queue. Some edges woke a third as many gateways as others could, and put their senders off, on machines that were half idle. | Mended by `d5ec21f2`: run 10. |
| Fleet commands are heard after 3.2 to 4.5 s. | The same, and senders were let in far faster than gateways were woken. With that mended, about 100,000 a second pass, each with a logged permit and a confirmation in one group. | Still missed. The edges' packets would allow five times that rate. |
| Other writes wait up to 246 ms during a million commands, and 365 in run 11. | Pacing lets a queue stand, on top of an everyday p99 that is already 160 to 200 ms. | Still missed, in most runs. |
| The everyday p99 was 217 to 266 ms in three runs. | The hosts then withheld 11 to 13% of the cores. Both the first and the third build also had runs of 160 to 170 ms, at 6 and 10%. | The machines, by that inference. |
| A command waits 258 to 266 ms with a site lost. | The waits have a bump at 120 to 160 ms and another at 220 to 280, which fit [one and two timeouts at dead edges](losing-a-site.md). Each sender knew six edges, of which two were lost. | Missed in these runs. A priority write's first repeat now [goes to two edges](losing-a-site.md#a-copy-for-a-third-edge). |

**The tail with a site lost is within the target, but has little margin.** Three of five replicas are then the whole quorum, so the slowest sets the group's rate.
In run 7 two of them wrote their checkpoints just then, for 4 and 5 s, where [a replica's turn](postponing-checkpoints.md) is 2 s. Their group carried 160,000 to 220,000 writes a second of its 250,000.

**Primaries change often for no gain.** In the first 50 s of a run there were up to 15 handovers. A primary whose host withholds its cores finds its link full and gives way, and 10 s later gets its place back, being preferred.
A handover took about 50 ms, and no miss was traced to one. Remembering the full link for five minutes would end them, but could leave several primaries on one machine for as long. It was not built.

## Beyond the target

Run 8 had 28 million gateways that each wake once, from `bench/target/steps.py 1000 1300 1600 1900`. Of those, 6.6 million had not written before.

| offered, in writes/s | carried | p99 |
|---|---|---|
| 1,000,000 | all | 623 ms |
| 1,300,000 | 860,000 | Some were never answered. |
| 1,600,000 and then 1,900,000 | **350,000 and 290,000, and about 300,000 for 30 s after the load had ended** | 18.4 million were pending when the drill stopped. |

**Applying the log gives out first, and then the cluster collapses.** The primaries were applying for 70 to 95% of the time at 200,000 to 300,000 writes a second.
A gateway that is told `Held` repeats after 750 ms, and the edge answers each repeat. Within 15 s every edge that we looked at took about 100,000 datagrams a second and sent 110,000, and its interface dropped thousands.
Replicas share those interfaces and cores. One group's trips grew from 30 ms to between 80 and 500, its grants shrank to suit, and a lower rate left more gateways repeating.
From 20 s on the load machines also dropped packets, and later ran up to 27 s late, so the depth of the collapse is partly theirs.

An edge refused writes only when its queue's memory was full, which here was 300,000 writes and half a minute of waiting.
Edges now [tell gateways how long a queue takes](naming-the-wait.md). That ends this collapse in the simulator, but [did not on separate machines](thirty-machines-again.md#the-overload).

## Wrong guesses

- **That the grants collapse behind a slow backup.** In run 1 a group fell from 250,000 to 30,000 writes a second with an idle primary, and the next primary at once carried 240,000. But the peak had just ended, and with it the drops at that backup. In run 7 the grants stayed at 8 to 18 MB throughout.
- **That run 11's slow everyday writes were a regression.** Runs 12 and 13 were added to tell, and the newer build was the quicker.
- **That a group for commands would help the million commands most.** It cut a command's wait at the peak from 426 ms to about 120, though the builds differ in more than that. The million were limited by pacing.
