# The target on separate machines

One machine of 32 cores carries [15% of the target's load](the-whole-target.md). It cannot show what a network, separate disks and real power cuts add. This page has every run of version 0.5.0 on separate machines, made with [bench/target](../bench/target/README.md).

**The machines were virtual, and each set of them differed.** Their hosts withheld about one core of eight on average, and up to five. Their network ran through tunnels on their own cores, with packets of up to 60,000 bytes.
So no two sets are a fair comparison of two builds, and a fix's gain by itself is known only from its model. Disk budgets were 7 GiB, where `init` asks for ten times that. The runs of rising rates on five machines had 18 GiB a machine.

No write was rejected or unknown in any run, and no audit found one lost or doubled. The audits of runs 2, 3, 8 and 25 were incomplete, and so failed. All others passed.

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
| Do `steady`, `storm` and `bad-day`, with 300,000 whole clients, still do what they did on 0.3.0? The clients alone need 48 cores. | 18 to 21 |
| Do four groups of five meet the table, with an edge on every machine or with replicas that share machines? Do the edges' pacing and a million fleet commands work on a real network? | 22 to 25 |
| With enough edges and load machines, what do one group, and four on five machines, carry? Does a split under load work across machines? | 26 to 29 |
| Are a million fleet commands heard in time, now that they cost less to apply and to send to edges? Do groups of five come back from a blackout? | 30, 31 |
| Are they heard sooner if they are sent in 9 s? Run 32 could not tell, since its machines were starved. | 32 to 34 |
| What does the final code do? Each scenario runs once, and `ten-million`, `power-cut` and the fleet command again on a second set of machines. | 35 to 50 |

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
Gateways that lose a reply repeat their writes at other edges, so each is logged up to 2.5 times and the wait grows. We first blamed lost packets to the replicas, but the counters show that only datagrams were dropped. Every slow power cut had that loop, or load machines that dropped packets (run 7). A command woken by UDP then cost its edges about eight packets.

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
| 11: applying the log took all of its core at a third of the peak's rate | Probably the sweep, which begins early on so small a disk. It was a quarter of that lane in the last profile. | Most of its work left that lane (`83089fda`). | Not measured on these machines |
| 16: six edges stopped reading their sockets during the million commands | Their feeds of commands fell behind, and 44,000 waiting reads were looked at again for each answer. | The feed reads ahead (`8c012bd8`). | Not measured alone. Runs 22 and 23 passed. |

## Rejected, and wrong guesses

- **An aim that grows with the pipeline's stalls** (`6bd338a6`, removed in `eecc12eb`). In a model of hesitating machines it raised 75% to 92%. But a full link stalls more as the grants grow. In the simulator of speed, commands' p99 went from 224 ms to 1,064, and to 476 with a cap of 20 ms.
- **That random delays explain the low grants.** In the model they cost at most 16%, unless they stop the whole pipeline. Only trips that are quick just when the pipeline is drained do.
- **That more load machines would bring the alarms within 5 s.** Run 10 had more, and its edges were the limit.
- **Not built: a first timeout of a second for meters, with no `Held`.** It would halve an edge's packets in a herd, but make every lost datagram cost a second.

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

Runs 26 to 28 repeated three of those at `a76880c5`, with 15 edges and 15 load machines.

| p99 in ms, at so many thousand writes/s | 300 | 450 | 600 | 750 | 900 | most carried in 10 s |
|---|---|---|---|---|---|---|
| run 26: one group | 137 | 145 | 174 | 324 | 623 | 900,000 |
| run 27: four groups on the same five machines | 162 | 207 | 340 | 401 | 647 | 900,000 |
| run 28: one group on machines of 2 cores, at a quarter of each rate | 260 | 3,080 | 455 | 10,355 | 9,044 | 202,000 |

In run 26's last step, applying the log took 72 to 88% of a core. The rate dipped by a tenth about every 2 s, which is how often the primary wrote a checkpoint. In run 27 the slow seconds came with changes of primary, or when a primary reported that it was short of network.

Run 29 split run 28's group three times under load. `bench/target/unbroken` had 10,000 clients make 20,000 writes/s, on links without delay. Its consumer read all 2,296,054 once and in order.
The splits took 29, 32 and 38 s. The longest waits within 3 s of their ends were 108, 74 and 135 ms, and the longest of all was 570 ms, while the third was copying.

## The fleet of 300,000 again

Runs 18 to 21 shared one set of machines, laid out as for [version 0.3.0](whole-fleets.md): five replicas of 8 cores, ten edges of 4, and eight load machines of 6. Every gateway was a whole client.
`bad-day` had all its faults, with a real cap and power cut. The hosts withheld up to 2.5 of an edge's 4 cores.

| run | scenario | build | the worst p99 of 10 s, in ms: live gateways; commands | the returning region: p99 of its backlogs; longest wait |
|---|---|---|---|---|
| 18 | `bad-day` | `d6833629` | 324; 336 | **13.6 s; 44 s** |
| 19 | `storm` | `d6833629` | 209 | 2.0 s; 3.1 s |
| 20 | `bad-day` | 0.3.0 (`cd3fe51`) | 287; 283 | 5.5 s; 8.6 s |
| 21 | `steady` | `d6833629` | **209**, against a target of 160; 236 | |

Version 0.3.0 had once run `steady` at 133 ms, so run 18's 180 to 215 ms before any fault looked like a regression. Run 20 was added to tell. On these machines 0.3.0 had 137 to 193 ms before its faults, and run 21 had 141 to 209.
So most of it is the machines. The medians were 98 to 103 ms on 0.3.0 and 100 to 113 now, so [waiting for fuller batches](patience.md) may cost a few.

**The region's waits were a real fault.** The edge with 5% of its processor time took about 1,500 requests a second, and for 20 s logged under 200. Its grant had fallen to 6 kB.
A primary let a silent edge's grant fade, and never raised one beyond what the edge had delivered in 250 ms. This edge sent less often than that, so its grant could only fall. Version 0.3.0 has the same rules, but its edge kept sending in every turn.
Why this one did not was not traced. Now silence lowers no grant below 256 KiB, and a burst may double one up to that (`d7b247f0`).
In a model, an edge that runs every 400 ms had 10 s of writes waiting, and now has at most one turn's. Eleven cases of the simulator of speed carried about as much as before, or up to 8% more.
Without the bound, a thin link that delivers large batches would look like such an edge, and be granted seconds of queue.

## Groups of five

Three groups of five had failed twice. Each needed most of a core to apply its log, and with a site lost ten edges were near their limit of packets. Four groups take twenty replicas, so something must share machines. Both ways ran on one set, at `24dab940` with `d7b247f0`.
That build also has the edges' [fewer packets](fewer-packets.md), so the layouts' gain by itself is not known.

| `ten-million`, p99 in ms | target | run 22: an edge on all thirty machines, and a replica on twenty | run 23: twenty replicas on twelve machines, and 18 edges |
|---|---|---|---|
| everyday | 215 | 172 | 170 |
| peak | 2,000 | 373 | 389 |
| site lost at the peak; longest gap | 5,000; 2,000 | 819; 260 | 827; 336 |
| a command stored at the peak; with the site lost | 250 | 129; **332** | 135; **401** |
| a million commands: stored; heard | 250; 2,000 | 129; 819 | 97; 827 |
| other writes meanwhile | 215 | **225** | 197 |

In run 23, each machine's second replica was on a disk that a power cut does not affect. We chose the first layout, which leaves twenty edges when a site is lost, and `init` now suggests it.
On it the alarms had a p99 of 4.2 s (run 24). After a blackout, writes went on 3.8 s after the nodes' start (run 31, at `733c4733`).

The peak's slowest seconds are those in which the primaries write checkpoints. A gap of 260 ms holds up 2.6% of a window's commands, so their p99 with a site lost is [mostly the gap](losing-a-site.md).

## A million fleet commands

The million commands of `ten-million` are ordinary writes. In `bench/target/ordered.toml` they are [fleet commands](fleet-commands.md): each delivery is logged first, and each fate is audited. Each of 90 shards sends to its own share. All runs had run 22's layout.

| run | build | stored in | heard after being stored: p50; p99 | other writes' worst p99 | note |
|---|---|---|---|---|---|
| target | | 10 s | ; 2 s | 215 ms | |
| 25 | as run 22 | 6.1 s | 5.1; **9.8 s** | **3.0 s** | The fates could not be listed. |
| 30 | `733c4733` | 1.2 s | 5.1; **15.6 s** | **12.1 s** | The load machines had 6 cores, and ran late. |
| 32 | `34b43f03` | begun over 9 s; the slowest share took 13 s | 1.6; **7.8 s** | **12.5 s** | Run 30's machines, now starved. The p99 was 340 ms before the command. |
| 33 | `34b43f03` | begun over 9 s; the slowest share took 0.9 s | 0.7; 1.5 s | **303 ms** | A new set |
| 34 | `34b43f03` | 1.3 s | 4.5; **10.2 s** | **6.0 s** | The same set |

**Run 25 found that a long list of recipients could never be read over a real network.** A page has 128 KiB, and an edge closed any client that left 80 KiB of answers unread. Only loopback takes a page at once. `a76880c5` allows for the pages.

That run was limited by applying the log, and by the backups' links to the edges. We expected cheaper applying and compressed feeds to be enough. They made storing five times as fast, and no gateway heard sooner.
These machines deliver about 100,000 a second, and gateways that wait repeat their requests until the edges drop packets.

So a sender now keeps to 110,000 recipients a second. Runs 33 and 34 show what that pace gains: 99% have the command about 10.5 s after the start either way, but other writes wait 0.3 s and not 6.
The drill gets that pace by starting its senders in turn. One sender of a million has not run on separate machines.
The price is that a million take 9 s to store when nobody listens, too. The pace is a constant, so a smaller or starved cluster still congests, as in run 32, and so do several senders at once.
A pace that follows the edges' waiting reads would cover those, and was not built.

## The final code

These runs were of `06aa0319`, and all but run 50 were chosen before the first began. Every audit passed, with no write rejected, unknown or pending. Thirty machines had run 22's layout.

| p99 | target | runs 35 to 38 | runs 47 to 49, on another set |
|---|---|---|---|
| cores of eight that the hosts withheld, on average | | 1.2 | 1.4 |
| everyday | 215 ms | 182 ms | 193 ms |
| peak; of the meters alone | 2 s | 1.6 s; 471 ms | **2.1 s**; 975 ms |
| site lost at the peak; longest gap | 5 s; 2 s | 2.8 s; 294 ms | 1.6 s; 76 ms |
| primaries that the site then had | the first group's | one of another group | none |
| a command stored at the peak; with the site lost | 250 ms | **373 ms; 1.1 s** | **406; 397 ms** |
| a million commands: stored; heard | 250 ms; 2 s | **422 ms**; 1.7 s | **4.7; 4.7 s** |
| other writes meanwhile | 215 ms | **496 ms** | **4.7 s** |
| a million fleet commands: heard; other writes | 2 s; 215 ms | **5.6; 5.7 s** | **2.5 s; 868 ms** |
| 2,400,000 alarms, as a site with two primaries fails | 5 s | **5.2 s** | **5.6 s** |
| blackout: from the nodes' start until all groups write | 15 s | 8.0 s | not run |

**Both are worse than runs 22 to 24 and 33.** In run 22 the hosts withheld 0.7 cores, and we suspect that difference. But the two builds never ran on one set, so a regression between them is not excluded.
During the commands and the peak, the first group's slower replicas spent 80 to 100% of their time applying the log. In the power cuts the edges dropped packets, and the load machines ran 256 and 86 ms late at p99.
In run 47 the first group changed its primary twice during the million commands. Its waits of 4.7 s were not traced further.

The site to lose was chosen before each run, as that of the first group's preferred primary. In runs 35 and 47 another replica led by then, so their fault was milder than the scenario's.

| run | 300,000 whole clients, laid out as in run 18 | the worst p99 of 10 s, in ms: live gateways; commands | the returning region: p99 of its backlogs; longest wait |
|---|---|---|---|
| 39 | `bad-day`, **but the power cut struck a backup** | 287; 299 | 4.5 s; 7.6 s |
| 40 | `storm` | 203, and at most 145 during the returns | 1.8 s; 3.5 s |
| 41 | `steady` | **225**, with 11 of 15 windows within the target of 160; 219 | |
| 50 | `bad-day`, **but we applied its three faults after it had ended** | 150; 201 | 1.8 s; 2.5 s |

So the final code has not run `bad-day` with the primary's power cut on separate machines. Run 39 does show the starved edge keeping a grant of 0.5 to 1.8 MB, where run 18's had 6 kB.

| p99 in ms, at so many thousand writes/s, with nine edges | 300 | 450 | 600 | 750 | 900 | most carried in 10 s |
|---|---|---|---|---|---|---|
| run 42: one group on five machines of 8 cores | 150 | 360 | 197 | 6,750 | 7,799 | 839,000 |
| run 43: four groups on the same five | 154 | 256 | 227 | 270 | 4,391 | 850,000 |
| run 44: one group on three machines of 2 cores, at a quarter of each rate | 152 | 348 | 225 | 2,490 | 6,554 | 197,000 |
| run 46: that group after three splits, on twelve | 352 | 590 | 2,982 | 15,204 | 12,190 | 750,000 |

One group misses 900,000 within 250 ms. In run 42 a backup's host withheld up to 4.5 cores, and that backup fell behind. Four groups reached the same step as one, 600,000, though neither was within 250 ms at the step before.
Four groups after splits carried 3.8 times as much as one, but had no step within 250 ms. Every node was restarted before run 46.

Run 45 made those splits under 20,000 writes/s, as run 29 did. They took 28 to 31 s each, no write waited over 109 ms, and all 2,098,184 were read once and in order.

Not run on separate machines: listeners by TCP, 72 hours offline, `resize`, a split with faults, and one sender of a million.

## A hundred million gateways, on paper

| part | at ten times the load | what must change |
|---|---|---|
| Groups | 40 of three replicas, at the 250,000 writes/s that one carried here | Nothing: a cluster may have 64. |
| Edges | 180 like these | Each edge has a link to every replica, and sends each group about 250 batches a second. With 40 groups those hold five writes each, and a primary would get ten times its packets. So an edge must serve only some groups, and a gateway must be told its group's edges. |
| Commands | 20 million positions in the first group, and ten million commands in 10 s | That is four times what one group carried here, and every edge receives every command. Commands must be divided with the gateways, which gives up their one order. |

Ten clusters of ten million each need neither change.
