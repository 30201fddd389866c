# The target on thirty machines, again

[The last runs](where-the-time-goes.md) missed three rows of [the target](the-whole-target.md), and an overload collapsed. The servers have changed since, and several cases have never run on separate machines.

## The questions

They were written down before the machines were started, and are to be taken in this order, for at most an hour.

1. Does every row hold in every run of `ten-million`, `power-cut` and `ordered`? Each runs twice, and the lost site is that of group 0's primary.
2. Does [naming the wait](naming-the-wait.md) end the collapse under `steps.py 1000 1300 1600 1900`? Only a model says so, and its stalls of a full interface are an assumption.
3. Does `bad-day` stay within 500 ms, with its storm of 90,000 and the power cut on the primary? Its 300,000 whole clients alone need 48 cores.
4. Do 21 machines carry `ten-million`, and do 15? If not, is the limit the servers' or the test network's?
5. With one site already lost, do writes go on by themselves within 15 s of the nodes' start after a blackout?

The smallest cluster that answers them is the last one's: thirty machines of 8 cores in three sites, twenty for the gateways and five for the audit. Questions 3 and 4 use some of the same machines.

## The runs

All twelve ran within 51 minutes, by [bench/target](../bench/target/README.md), each on a new cluster. Servers and drill were `615269b9`, except in run 12. Later fixes, to fences, healing and the collector, have not run on separate machines.
The sites were 10 ms apart, and disk budgets 7 GiB. There were four groups of five, and a fifth for commands.

**The machines were starved.** Their hosts withheld 13 to 20% of the cores, against 6 to 13% last time. In most runs some machine had under half of its eight, and which one changed within minutes.
We replaced three of the worst before run 4, and two before run 6. Others then became as bad.
A bare machine echoed 85,000 to 150,000 datagrams a second, against 160,000 to 200,000 for most of the last set. One stream carried 97 to 181 MB/s, and a disk 200 to 455.

**No audit found a write lost, doubled or out of order, but three runs did not pass.** Run 10 left writes pending. So did run 7, and one of its observers did not read the last two million commits of its group.
In run 9 a replica with 2.5 cores took 117 s to restart, and its witness gave up. The group's other four were read in full.

Times are p99s, of the worst group of gateways. A miss is in bold.

| `ten-million` | target | run 1 | run 4 | run 9: 21 machines | run 10: 15 machines |
|---|---|---|---|---|---|
| cores withheld, on average; from the worst machine | | 20%; 51% | 14%; 51% | 17%; 70% | 15%; 44% |
| everyday | 215 ms | **356** | **270** | **336** | **221** |
| peak | 2 s | **18.6** | 1.4 | **40** | **94** |
| site lost at the peak | 5 s | **24.6** | 1.1 | **48** | **140,749 pending** |
| longest gap | 2 s | 1.48 | 0.28 | **2.04** | **2.91** |
| a command stored at the peak | 250 ms | **487** | **647** | **2,200** | **15,100** |
| the same with the site lost | 250 ms | **1,690** | **713** | **9,200** | **20,700** |
| a million commands: stored | 250 ms | **7,100** | **7,300** | **9,300** | **73,000** |
| heard after their commit | 2 s | 1.5 | 1.3 | 0.6 | **3.4** |
| other writes meanwhile | 215 ms | **2,360** | **688** | **389** | **1,110** |
| primaries that the lost site had | group 0's | group 0's and three more | group 0's and two more | **none: they had moved** | **none** |

| `power-cut`, with group 0's primary lost | target | run 3 | run 5 | run 12: `dd8b2027` |
|---|---|---|---|---|
| cores withheld | | 19% | 17% | 18% |
| 2,400,000 alarms | 5 s | **19.4** | **7.9** | **31.5** |
| longest gap | 2 s | 0.53 | 1.47 | not measured by that build's drill |
| everyday, before it | 215 ms | 213 | **270** | **295** |
| the drill ran late by, in ms | | 266 | 430 | 213 |

**Run 12 was added to tell a regression from the machines.** Its build had 2.2 s on the last set, and 31.5 s on this one. So the machines explain the alarms' miss. It is one run, and shows neither a gain nor the absence of a smaller regression.

| `ordered`: a million fleet commands | target | run 2 | run 6 |
|---|---|---|---|
| cores withheld | | 18% | 17% |
| heard after the commit | 2 s | **3.7** | **3.8** |
| heard after the send | | 18.1 s | 17.0 s |
| other writes meanwhile | 215 ms | **664** | **549** |
| other writes before it | 215 ms | 215 | **356** |

| run | case | target | measured |
|---|---|---|---|
| 7 | 1,000,000 to 1,900,000 writes/s offered | no collapse | **It collapsed.** Each 10 s carried 915, 542, 257 and 262 thousand a second, and the next three 352, 377 and 471. 22.6 million were pending at the end. |
| 8 | `bad-day`: live gateways; commands, in the worst 10 s | 500 ms | **12.2 s; 508 ms.** Until 130 s, through the storm and the power cut, they had at most 455 and 414 ms. |
| 8 | the gap at the primary's power cut; the region's backlogs | | 146 ms; 15.5 s |
| 11 | `blackout` with a site lost: from the nodes' start until all groups write | 15 s | 13.3 s, and under 4 s for four groups of the five. Writes that met it had a p99 of 33 s. |

Run 8 had five replicas and ten edges, all of 8 cores. Its power cut came 1.3 s late, and struck the primary. That replica's copy of the records which were retired meanwhile was not audited.
In run 11 the site was lost 76 s before the blackout, and never returned. A rehearsal with only 46 s between them left one group waiting for good: its single lost replica was not yet fenced, which takes a minute, as [the manual](../docs/manual/recover.md#lost-site) says.

## Where the time goes

The limits and the method are [the last page's](where-the-time-goes.md#the-limit). Times count from the phase's start, in seconds. Each column is the better of two runs, and the other's times follow it.

| | the peak's first 10 s | its last 10 s, with a site lost | a million commands, until heard | 2,400,000 alarms | a million fleet commands, until heard |
|---|---|---|---|---|---|
| run | 4 | 4 | 4 | 5 | 6 |
| **the limit** | 10.1 | 10.1 | 10.2 | 3.1 | 2.1 |
| half were done | 5.2 | 5.3 | 5.3 | 5.2 | 4.9 |
| 90% | 9.3 | 9.3 | 9.4 | 7.8 | 12.2 |
| 99% | 10.1 | 10.4 | 15.2 | 9.2 | 17.0 |
| the last | 22.2 | 16.6 | 17.4 | 30.4 | 19.4 |
| **99%; the last, against the limit** | 1.0; 2.2 times | 1.0; 1.6 | 1.5; 1.7 | **3.0; 9.8** | **8.1; 9.3** |
| half; 90%; all of the load machines had their last answer | 12.1; 12.8; 22.2 | 11.9; 13.4; 16.6 | 10.1; 19.5; 21.9, until stored | 18.7; 29.6; 30.4 | not recorded |
| the other run: half; 99%; the last | 5.6; 25.7; 65.0 | 13.8; 29.6; 56.2 | 6.0; 14.7; 15.1 | 7.3; 21.5; 39.7 | 5.1; 18.1; 19.3 |
| computing, in % of the cores | 18 | 19 | 15 | 19 | 15 |
| sending | 27 | 27 | 25 | 31 | 24 |
| idle while a disk was busy | 2 | 2 | 2 | 1 | 2 |
| waiting for their host | 11 | 9 | 15 | 13 | 16 |
| idle | 40 | 41 | 43 | 36 | 43 |
| the audit's witnesses | 2 | 2 | 1 | 1 | 1 |
| the busiest replica's applying, in % of its lane | 54 | 55 | 61 | 41 | 59 |
| a write's mean wait at its edge for the primary's answer, in ms | 53 | 60 | 45 | 1,760 | 72 |
| packets that a machine dropped in a second, on average | 28 | 34 | 63 | 4,300 | 189 |

At the peak an edge took 1.2 cores for 33,000 writes a second, and a replica 1.1 to 1.6 for 250,000. Applying took 22% of a lane on the average machine, against 29% last time.
**The time goes to the slowest machine and to full interfaces.** Over a third of the cores were idle in every phase.

## The misses

| miss | trace | whose limit |
|---|---|---|
| Everyday writes | In run 1 the hosts withheld 27% of the cores just then, and a write's wait at its edge was 53 ms, against 33 last time. The nodes computed as much as then. Run 12 missed too. | The machines' |
| The peak of run 1 | Group 4 had three replicas on machines that lacked up to 4 cores, and fell behind at once. Repeats doubled the edges' packets once the site was lost, and all primaries reported a full network. | Begun by the machines, and deepened by us |
| Commands at the peak of run 4 | Two load machines dropped 10,000 packets a second. The other eighteen had 56 to 199 ms, and 195 to 277 with the site lost. Five of those were still over 250. | Mostly the drill's |
| A million commands stored | In run 4 one edge had 3 cores, and 50,000 wake-ups waited there. Its region's four load machines had 9 to 14 s, and fifteen others at most 231 ms. | Ours: a sender that one slow edge puts off seems to stay there. |
| Other writes meanwhile | Everyday writes already missed, and pacing lets a queue stand. Not traced further. | Both |
| Alarms | Edges sent about 100,000 datagrams a second, and dropped up to 16,000. The replicas' streams on those interfaces then lost packets. In run 5 one group had no steady primary for 2 s. Load machines dropped up to 43,000. | Both |
| Fleet commands | As [last time](where-the-time-goes.md#the-misses-and-what-stands-in-the-way). Group 0's primary applied for up to 87% of a second, and starved edges had 40,000 wake-ups waiting. | Ours |
| `bad-day` after 130 s | One backup was capped and the old primary was recovering, so the other three were the quorum. The new primary's host then withheld 4 to 5 cores. Its log lane was 90% busy, and it carried as few as 100,000 writes/s of 230,000. | Mostly the machines'. It gave way only at 145 s, which was not traced. |
| The blackout's slow group, within its target | One of its three replicas had no recent checkpoint, and replayed 6,300 entries in 12 s. The other two had to wait for it. | Ours |

**One replica in run 3 took 8,178 MiB, where its peers took 1,300.** [Its collector had kept a small heap's setting](bugs/collector-kept-a-small-heaps-setting.md), which is mended. One in run 5 took 4,537 after its restart, with no collection for over 8 s, which looks like the same.

## The overload

These are the sums of the edges' counters in run 7, in thousands a second, for 8 s each. The figures in brackets are [the last run's](naming-the-wait.md#the-problem).

| from | datagrams in | repeats of held ones | refused | writes logged | writes applied | packets dropped | segments sent again |
|---|---|---|---|---|---|---|---|
| 0 s | 677 | 18 | 0 | 1,106 | 944 | 6 | 0.4 |
| 8 s | 1,298 (818) | 300 (56) | 0 (0) | 960 | 728 (950) | 34 | 1.4 |
| 16 s | 1,932 (2,026) | 531 (745) | 299 (0) | 541 | 336 (785) | 114 | 3.0 |
| 24 s | 2,090 (2,633) | 413 (906) | 1,142 (696) | 428 | 244 (299) | 120 | 2.9 |
| 44 s | 1,545 (2,695) | 237 (447) | 825 (1,669) | 669 | 397 (306) | 35 | 3.1 |

These machines could not keep up even the first step: it had a p99 of 9.4 s, with primaries applying for up to 90% of the time. So the steps were about 1.1 to 2.1 times their capacity, the case in which the model keeps its full rate.
**Naming the wait did not prevent the collapse.** There were fewer repeats, and the rate rose slowly once the load had ended, where it had stayed flat. But the two runs had different machines.
From 20 s every load machine dropped 6,000 to 55,000 packets a second, and the drill ran up to 39 s late at p99. So this rig cannot say how much of the depth is the cluster's.

## Fewer machines

Both layouts kept the five groups, so some machines had two replicas. The second lay on a disk that a power cut does not affect. Each gateway knew three edges, one in each site.

| the peak's first 10 s | 30 machines, run 4 | 21 | 15 |
|---|---|---|---|
| writes carried, thousands a second | all | 476 | 137 |
| an edge's datagrams in; out, thousands a second | 21; 25 | 55; 69 | 78; 86 |
| the same without repeats, by proportion | | 29; 36 | 41; 50 |
| packets that a machine dropped in a second | 28 | 6,500 | 17,400 |
| idle cores, in % | 40 | 27 | 27 |
| applying on the average machine, in % of a lane | 22 | 22 | 8 |

**The limit that they met was the test network's, and our repeats took them to it.** Its interfaces drop packets at about 100,000 a second, or sooner on a starved machine. The peak itself needs half of that.
But once answers are late, `Held`, refusals and repeats double the packets, and the replicas' streams stall on the same interfaces. On 21 machines that took 4 s, and on 15 one.
Neither ran out of processors. Whether either would do on a real network is still unknown, so the target of 15 is missed.

## What stands in the way

1. **A full interface stops the replicas that share it.** By the counters, that is what turned a short queue into a collapse in runs 1, 3, 5, 7, 9 and 10. Edges would have to keep their datagrams below the rate at which it drops, or have machines of their own.
2. **One slow edge holds up its senders of commands,** though they know five others.
3. **Three of five replicas go at the pace of the slowest.** That is the price of a lost site, and no other layout was tried.

## Wrong guesses

- **That a model with assumed stalls would predict the overload.** The stalls are real: the machines sent 3,000 segments again each second. The model's cure was not enough.
- **That replacing the starved machines would give a quiet set.** It cost three minutes, and the share withheld stayed the same.
- **That the alarms' 19 s were a regression.** The older build did worse.
