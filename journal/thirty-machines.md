# The target on separate machines

One machine of 32 cores carries [15% of the target's load](the-whole-target.md). It cannot show what a network, separate disks and real power cuts add. This page has all 17 runs on separate machines, made with [bench/target](../bench/target/README.md).

**The machines were virtual, and each set of them differed.** Their hosts withheld about one core of eight on average, and up to five. Their network ran through tunnels on their own cores, with packets of up to 60,000 bytes.
So no two sets are a fair comparison of two builds, and a fix's gain by itself is known only from its model. Disk budgets were 7 GiB, where `init` asks for ten times that.

No write was rejected or unknown in any run, and no audit found one lost or doubled. The audits of runs 2, 3 and 8 were incomplete, and so failed. All others passed.

## The questions

Each was written down before its machines were started.

| question that one machine could not answer | runs |
|---|---|
| What does one machine's network carry, and one edge? | 1 |
| What breaks first at the full size? | 2 |
| Does the peak survive a lost site once those causes are gone? | 3 |
| What does one group carry, and do four on the same five machines carry as much? | 4, 5 |
| Does the table hold with enough machines for the load, and through real power cuts? | 6 to 8 |
| Do listeners recover from a blackout? Were slow alarms the load machines' fault? Do groups of five pass too? | 9 to 11 |
| Does capacity follow splits? | 12, 13 |
| Does the pass repeat on another set of machines? | 14, 15 |
| Does more slack between sites keep the grants up? | 16, 17 |

## The target's table

Thirty machines of 8 cores stood in three sites, 10 ms apart. A lost site was cut off, and then lost its power for 20 s. "4 of 3" is four groups of three replicas and 18 edges, and "3 of 5" has 15 edges.
From run 6 on, each site's quickest machines were made its replicas, and each gateway knew six edges, two in each site (five in run 11). Listeners were woken by UDP.

`ten-million`. Each time is a p99, of the worst group of meters or feeders. A miss is in bold.

| run | build | groups | everyday | peak | site lost at the peak | longest gap | a command stored at the peak; with the site lost | a million commands: stored; heard |
|---|---|---|---|---|---|---|---|---|
| target | | | 215 ms | 2 s | 5 s | 2 s | 250 ms | 250 ms; 2 s |
| 2 | `a2fbf648` | 3 of 5 | | **collapsed** | **406,399 pending** | 324 ms | **26 s** | **1.9 s; 128 s** |
| 3 | about `5d031cc1`, with `6bd338a6` | 4 of 3 | **231 ms** | **56 s** | **48 s** | **2.06 s** | **44 s; 37 s** | **8.5 s; 12 s** |
| 6 | `731b7d61` | 4 of 3 | 193 ms | 207 ms | 2.4 s | 304 ms | 113 ms; **541 ms** | **252 ms**; 868 ms |
| 11 | `df713d0c`, older processors | 3 of 5 | 158 ms | **38 s** | **47 s** | 256 ms | **1.8 s; 21 s** | **2.4 s; 9.2 s** |
| 14 | `5e9ccbea` | 4 of 3 | **11 s** | **36 s** | **31 s** | 216 ms | **451 ms; 15 s** | **7.4 s; 8.0 s** |
| 16 | `d3cec5cc`, with more slack | 4 of 3 | 168 ms | 162 ms | 1.5 s | 260 ms | 73 ms; **311 ms** | **3.0 s; 2.6 s** |

While the million commands were sent, other writes had a p99 of 352 ms in run 6, and 2.0 s in run 16. In run 16 a replica took at most 2.2 GiB, and an edge about 1.4.

| `power-cut`: 2,400,000 alarms in 3 s, as a site fails | run 7 | run 10 | run 15 | run 17 |
|---|---|---|---|---|
| machines and build as in run | 6 | 11, but 4 of 3 | 14 | 16 |
| alarms' p99; the target is 5 s | **5.5 s** | **8.8 s** | **7.1 s** | 2.7 s |
| packets that an edge's interface dropped in the worst second, on average | 8,000 | 50,000 | about 47,000 | 8,000 |

| `blackout.toml`: every node loses power | run 8, as 6 | run 9, as 10 |
|---|---|---|
| writes go on in all groups, after the nodes' start; the target is 15 s | 4.1 s | 5.2 s |
| commands heard, p50; p99 | 24 s; 56 s. **5,419 were still unheard at the end.** | 287 ms; 15 s. A listener learns of the blackout at its next write, within 15 s. |

## The roofline

In run 1, `bench/target/links` got 105,000 to 150,000 datagrams a second echoed by one machine, and beyond that delays of seconds. One stream carried 200 MB/s, and three 360 to 450. A disk synced 140 to 715 MB/s.
Two edges carried 160,000 writes/s. Offered 220,000, they fell to 60,000.

With a dozen peers or more, an edge's interface sent about 100,000 packets a second and dropped the rest, while half of its cores were idle. That is the limit of these machines.
With a site lost, each of twelve edges gets 49,000 requests a second at the peak, and 82,000 in the power cut. One answer each fits. But a request that waits 50 ms also gets `Held`, and then they do not fit.
The interface then drops the edge's packets to the replicas too, so the wait grows. Every slow power cut had that loop, or load machines that dropped packets (run 7). A command woken by UDP costs its edges about eight packets, and at least three edges dropped thousands a second during run 16's million.

## What was found

| seen in run | cause | change | its gain by itself |
|---|---|---|---|
| 2: five changes of primary in 5 s, and a tenth of the rate | A new primary took 5 ms for its empty trip. Between sites it halved the grants again and again, carried little, and so gave way. | It measures before it changes any grant. | In a model, six primaries in a row carried 65, 23, 9, 3, 1 and 1%, and then 85 to 87%. |
| 10 and 14: groups carried 16,000 to 25,000 writes/s of their 250,000, with idle replicas | Inferred from the edges' loop of 30 ms: a trip took about 25 ms however little was sent, which is more than the aim that its luckiest trips gave. | Up to 20 ms more slack, where an empty trip takes over 5 ms. It lengthens a command's wait in an overload by as much. | 38% became over 90% in a model. It did not recur in runs 16 and 17, whose machines were also quieter. |
| 2: a quarter of the peak's log was repeats | A meter's timeout, from a stale estimate, often ended before `Held` came. Four misses then made it dial: 3,000 failed handshakes a second at each edge. | After a long pause, a margin of 150 ms and 20 s before a dial. A loss then costs up to 70 ms more, and a link that has begun to block UDP 20 s, once. | Not measured alone. Repeats were 0.3% at run 6's peak. |
| 2: edges dropped packets well under their limit | Eight goroutines sent a burst of replies at once. | As few senders as keep up | Not measured alone |
| 2: 30% of an edge was the collector | 400,000 listeners are all pointers. | A busy heap of pointers may grow by four times their size. | One or two collections a second became 0.4, for 0.5 GiB more. |
| 2: one backup sent 250 MB/s of commands | Every edge's feed had gathered there. | Busy feeds spread. | Not measured alone |
| 2 and 3: readers and returning replicas got nothing for a minute; checkpoints ran back to back | The allowance for background work followed a rate that had itself collapsed, and a tight disk asked for checkpoints that freed nothing. | Changes in `replica/health` and `vsr` | In run 6 the consumer's lag had a p99 of 639 ms. |
| 2 and 3: commands were heard after minutes | A listener that tried another edge needed a scan. | Any edge serves commands from memory (`d79d8708`). | Not measured alone |
| 3: load machines dropped up to 167,000 packets a second | Each had 18 edges as peers. | More load machines, and regions | |
| 8: listeners had not caught up after a minute | Scans ran in order of arrival, just as their gateways gave up. | The newest go first while a queue stands. | In a model, 37% of scans came in time, and then over 75%. Run 9 passed. |
| 11: applying the log took all of its core at a third of the peak's rate | Probably the sweep, which begins early on so small a disk. It was a quarter of that lane in the last profile. | None | |

## Rejected, and wrong guesses

- **An aim that grows with the pipeline's stalls** (`6bd338a6`, removed in `eecc12eb`). In a model of hesitating machines it raised 75% to 92%. But a full link stalls more as the grants grow. In the simulator of speed, commands' p99 went from 224 ms to 1,064, and to 476 with a cap of 20 ms.
- **That random delays explain the low grants.** In the model they cost at most 16%, unless they stop the whole pipeline. Only trips that are quick just when the pipeline is drained do.
- **That more load machines would bring the alarms within 5 s.** Run 10 had more, and its edges were the limit.
- **Not built: a first timeout of a second for meters, with no `Held`.** It would halve an edge's packets in a herd, but make every lost datagram cost a second.
- **Not built: pacing replies by the interface's drops,** with answers before `Held`. It would protect the links to the replicas. It is the next thing to try.

## One group, shared machines and splits

`bench/target/surges.toml` raises the rate every 10 s. These runs had one site, eight edges, no consumer but the audit, and links whose own p99 is 115 ms. Each is one run.

| p99 in ms, at so many thousand writes/s | 300 | 450 | 600 | 750 | 900 | most carried in 10 s |
|---|---|---|---|---|---|---|
| run 4, `ccfabbd9`: one group on five machines of 8 cores | 156 | 287 | 244 | 2,130 | 2,064 | 900,000 |
| run 5: four groups on the same five | 877 | 467 | 266 | 573 | 3,736 | 870,000 |
| run 12, `9860e13b`: one group on three machines of 2 cores, **at a quarter of each rate** | 152 | 283 | 664 | 7,406 | 7,078 | 214,000 |
| run 13: that group after three splits, on twelve | 256 | 729 | 909 | 14,418 | 12,059 | 720,000 |

One group misses 900,000 within 250 ms. At that rate each replica takes in 290 MB/s, and applying the log is up to 87% of a core.
Four groups on five machines carry 97% as much, but had no step within 250 ms. Their first two steps were spoilt by load machines that dropped packets. Four groups after splits carry 3.4 times what one did, but only twice as much within 250 ms.
Each split copied 1.8 GiB in about 30 s, with no load, and every node was restarted before run 13.

## A hundred million gateways, on paper

| part | at ten times the load | what must change |
|---|---|---|
| Groups | 40 of three replicas, at the 250,000 writes/s that one carried here | Nothing: a cluster may have 64. |
| Edges | 180 like these | Each edge has a link to every replica, and sends each group about 250 batches a second. With 40 groups those hold five writes each, and a primary would get ten times its packets. So an edge must serve only some groups, and a gateway must be told its group's edges. |
| Commands | 20 million positions in the first group, and ten million commands in 10 s | That is four times what one group carried here, and every edge receives every command. Commands must be divided with the gateways, which gives up their one order. |

Ten clusters of ten million each need neither change.
