# The target on thirty machines, without the collapse

[The last runs](thirty-machines-again.md) missed most rows of [the target](the-whole-target.md), because a short queue became a collapse. Edges now [ration their replies](rationing-replies.md), which has run on at most three separate servers.

## The questions

They were written down before the machines were started.

1. Without the collapse, which rows of `ten-million`, `power-cut`, `ordered` and `bad-day` are still missed, and why?
2. What does release 0.7.0 (`4935ae46`) do on the same machines, under the same drill program? How starved are they in each run?
3. After the changes that the first table suggests: what did each gain in the case that it was made for?

One machine carries a tenth of that load, and has no interface to fill. The smallest cluster that answers them is the target's own: thirty machines of 8 cores in three sites, twenty for the gateways and five for the audit. `bad-day` uses some of the same machines.

The third question is asked twice. A short sitting with the first changes, of `ordered` and `ten-million` only, is to show what then limits the commands, while there is time to mend that.

## The method

The runs followed [bench/target](../bench/target/README.md), each on a new cluster. The sites were 10 ms apart, and disk budgets 7 GiB. There were four groups of five, and a fifth for commands. Within a sitting all builds had the same machines, and each sitting had new ones.

The site of group 0's primary was lost in this way: its processes were frozen and its routes removed at the same moment, and they were killed 2 s later. Peers hear nothing, as in a power cut, but no unsynced data is dropped. So these runs test speed, and not durability.
In each `bad-day`, the killed primary's copy of the records that were retired meanwhile was not audited.
The limits are [those of the first table](where-the-time-goes.md#the-limit). The bare machines were not measured again.

## The first table

`4cb9b6e4` is the code before this work on speed. It played the gateways for both builds. Each cell is one run, and the numbers give their order. Every audit passed.
Waits are p99s of the worst group and the worst 10 s. A miss is in bold. **The hosts withheld 8 to 16% of the servers' cores on average, and 36 to 67% of the worst machine's.**

| | target | `4cb9b6e4` | 0.7.0 |
|---|---|---|---|
| **`ten-million`:** cores withheld at the peak | | run 4: 10% | run 5: 16% |
| everyday | 215 ms | **504** | 199 |
| the peak's first 10 s: 99% done | 12 s | 10.2 | **15.3** |
| a write's wait at the peak; with the site lost | 2 s; 5 s | 0.6; **10.0** | **6.0; 16.8** |
| the longest gap | 2 s | 1.1 | **3.8** |
| a command stored at the peak; with the site lost | 250 ms | 139; **270** | **549; 4,719** |
| a million commands: stored; heard after their commit | 250 ms; 2 s | **24,640; 2.6** | **4,190**; 1.2 |
| other writes meanwhile | 215 ms | **958** | **283** |
| **`power-cut`:** cores withheld | | run 2: 11% | run 3: 13% |
| 2,400,000 alarms: 99% done; the last | 6.2 s; 10 s | 6.0; **16.4** | **8.8; 28.9** |
| **`ordered`:** cores withheld | | run 1: 14% | run 6: 8% |
| a million fleet commands: 99% heard, from the send | 4.2 s | **28.8** | **16.3** |
| other writes meanwhile; before | 215 ms | **352**; 199 | **324**; 168 |
| **`bad-day`:** cores withheld | | run 7: 13% | run 8: 11% |
| live gateways; commands | 500 ms | **844; 631** | **1,114; 623** |

In run 7 the backup that was to be capped had become the primary, which is harder than the scenario.

**The collapse is gone, and herds do better than with 0.7.0. Broadcasts did worse,** though on machines that were more starved just then.

### Where the time went

These are of `4cb9b6e4`. Times count from the phase's start, in seconds.

| | the peak's first 10 s | its last 10 s, with a site lost | a million commands, until stored | 2,400,000 alarms | a million fleet commands, until heard |
|---|---|---|---|---|---|
| **the limit** | 10.1 | 10.1 | 10.1 | 3.1 | 2.1 |
| half were done | 5.2 | 5.9 | 5.9 | 2.4 | 7.0 |
| 90% | 9.3 | 11.8 | 13.8 | 4.1 | not recorded |
| 99% | 10.2 | 19.1 | 32.2 | 6.0 | 28.8 |
| the last | 26.7 | 39.2 | 37.8 | 16.4 | 39.3 |
| **99%; the last, against the limit** | 1.0; 2.6 times | 1.9; 3.9 | **3.2; 3.7** | 1.9; **5.3** | **14; 19** |
| half; 90%; all of the load machines had their last answer | 14.7; 26.3; 26.7 | 19.8; 35.3; 39.2 | 18.2; 37.4; 37.8 | 9.0; 11.3; 16.4 | not recorded |
| one request: typical; slowest 1% | 0.14; 0.62 | 0.50; 10.0 | 0.09; 24.6 | 0.70; 3.8 | 0.63; 5.6 from its commit |
| computing, in % of the cores | 19 | 22 | 16 | 20 | 16 |
| sending: the kernel and the tunnels | 28 | 32 | 25 | 29 | 26 |
| idle while a disk was busy | 2 | 2 | 2 | 2 | 2 |
| waiting for their host | 10 | 9 | 15 | 11 | 14 |
| idle | 39 | 33 | 41 | 37 | 41 |
| the audit's witnesses | 2 | 1 | 1 | 1 | 1 |
| the busiest replica's applying, in % of its lane | 86 | 81 | 73 | 70 | 77 |
| a write's mean wait at its edge, in ms | 62 | 451 | 54 | 347 | 76 |

| phase | why the last were last |
|---|---|
| the peak | A fault: they were unanswered when the site was lost. |
| site lost | A slower machine, for which others waited. One group's three replicas included one that lost up to 5 of its 8 cores. That group fell to 31,000 writes a second, with a backlog and an idle primary. |
| commands and fleet commands | A slower machine, for which others waited. A starved edge's wake-ups stayed at their lowest rate of 2,000 a second, and it put its senders off for as long. |
| alarms | A fault and a slower load machine. The backlog had gone after 4.3 s. One starved load machine had the last answer, and the other nineteen had theirs by 7.5 to 13.7 s. |
| `bad-day` | The slow edge, which [kept its gateways](passing-gateways-on.md). |

So the machines mostly waited, and mostly for the slowest of them. The work went to how they coordinate.

### Larger grants

The group that fell behind suggested that the grants were too small for machines that pause. So a trial build changed its rule every 3 s, while a million writes a second were offered for 42 s with a site lost. That run began in an overload, since its gateways' first writes had not ended. Its audit passed.
These are the mean MB/s of the three groups that had a backlog throughout, from 3 s on, with the range of the median trips.

| rule | group 1 | group 3 | group 4 | trips, ms |
|---|---|---|---|---|
| as it was | 63 | 48 | 45 | 71 to 223 |
| trips may take 130 ms more than in an empty pipeline | 64 | 64 | 68 | 89 to 228 |
| no cut while any round of the last 300 ms was quick | 68 | 57 | 59 | 94 to 305 |

Larger grants gave from nothing to a half more, and nearly doubled most trips. The seconds of one rule varied by more than that. Mostly a starved machine was simply full. Neither rule was kept. The grants now allow for the pauses that the quorum reports, and so stay as they were on sound machines.

## After the changes

| change | for |
|---|---|
| [One edge wakes each gateway first, and slow edges put no sender off](waking-once.md) | commands and fleet commands |
| [A cheaper apply lane, and a feed of runs](the-lane-in-a-broadcast.md) | fleet commands |
| [Grants that allow for pauses, and stragglers that are spared](busy-hosts.md) | a lost site, alarms |
| [An edge that lags passes its gateways on](passing-gateways-on.md) | `bad-day` |

Their files have what each gains by itself. Here they ran only together. The second sitting had quiet machines and `91eaea66`. The third had starved ones, and the numbers give its order.
In the third the drill program was `4bebfc37` or `abc57e7f`, also against 0.7.0. **That program's listeners follow a wake-up whose registration is kept, as the Go client always did, and its senders leave a slow edge.** So 0.7.0's figures for commands do not compare with the first table's.
Every audit passed. The three sittings took 554 core-hours.

| | target | `91eaea66` | `4bebfc37` | `abc57e7f` | 0.7.0 |
|---|---|---|---|---|---|
| **`ten-million`:** cores withheld at the peak | | 5% | run 5: 12% | run 8: 13% | run 6: 11% |
| everyday | 215 ms | 162 | 174 | **244** | 193 |
| the peak's first 10 s: 99% done | 12 s | 10.1 | 10.1 | 10.1 | 10.1 |
| a write's wait at the peak; with the site lost | 2 s; 5 s | 0.3; 0.9 | 0.7; 0.9 | 0.4; 1.4 | 0.4; 1.0 |
| the longest gap | 2 s | 0.32 | 0.33 | 0.42 | 0.31 |
| a command stored at the peak; with the site lost | 250 ms | 76; 193 | **291**; 181 | 201; **411** | 178; 178 |
| a million commands: stored; heard after their commit | 250 ms; 2 s | 133; 0.7 | 126; 0.6 | **311**; 1.1 | 126; 0.5 |
| other writes meanwhile | 215 ms | 184 | 197 | **299** | 207 |
| handovers | | 2 | 2 | 6 | 8 |
| **`power-cut`:** cores withheld | | | run 3: 17% | run 7: 10% | run 4: 13% |
| 2,400,000 alarms: 99% done; the last | 6.2 s; 10 s | | 4.4; **11.9** | 3.5; 5.3 | **14.3; 32.3** |
| **`ordered`:** cores withheld | | 5% | run 1: 15% | | run 2: 12% |
| a million fleet commands: 99% heard, from the send | 4.2 s | **7.8** | **6.6** | | **9.0** |
| the same from their commits | 2 s | **5.2** | **4.5** | | **3.6** |
| other writes meanwhile; before | 215 ms | 190; 156 | **311**; 188 | | **217**; 176 |
| **`bad-day`:** cores withheld | | | | run 9: 10% | |
| live gateways; commands | 500 ms | | | 438; 401 | |

**Alarms and fleet commands gained. `ten-million` shows no gain over 0.7.0 on these machines,** where that release met every row, and each of the two newer runs missed some. No group fell far behind in any of those three runs, so the rules for a starved quorum are shown only [on one machine](busy-hosts.md).
`bad-day` met its target in its one run, with the cap 2 s early, on replicas whose processors were about twice as quick as the first table's. 0.7.0 did not run it on those.
With one run each, a regression of the size of those misses cannot be told from the machines.

### Where the time goes now

The first three phases are of run 8, the alarms of run 3, which is the worse of two, and the fleet commands of run 1.

| | the peak's first 10 s | its last 10 s, with a site lost | a million commands, until stored | 2,400,000 alarms | a million fleet commands, until heard |
|---|---|---|---|---|---|
| **the limit** | 10.1 | 10.1 | 10.1 | 3.1 | 2.1 |
| half were done | 5.2 | 5.5 | 5.1 | 2.0 | 3.3 |
| 90% | 9.2 | 9.3 | 9.2 | 3.3 | not recorded |
| 99% | 10.1 | 10.2 | 10.0 | 4.4 | 6.6 |
| the last | 17.7 | 15.6 | 10.3 | 11.9 | 8.1 |
| **99%; the last, against the limit** | 1.0; 1.7 times | 1.0; 1.5 | 1.0; 1.0 | 1.4; **3.8** | **3.1; 3.9** |
| half; 90%; all of the load machines had their last answer | 11.7; 13.9; 17.7 | 11.6; 12.6; 15.6 | 10.0; 10.3; 10.3 | 7.3; 8.4; 11.9 | not recorded |
| one request: typical; slowest 1% | 0.13; 0.38 | 0.23; 1.4 | 0.05; 0.31 | 0.39; 2.1 | 1.4; 4.5 from its commit |
| computing, in % of the cores | 15 | 18 | 14 | 17 | 15 |
| sending: the kernel and the tunnels | 26 | 28 | 27 | 27 | 27 |
| idle while a disk was busy | 2 | 2 | 2 | 1 | 2 |
| waiting for their host | 13 | 15 | 14 | 17 | 15 |
| idle | 42 | 36 | 43 | 37 | 40 |
| the audit's witnesses | 2 | 2 | 1 | 1 | 1 |
| the busiest replica's applying, in % of its lane | 42 | 53 | 41 | 51 | 48 |
| a write's mean wait at its edge, in ms | 44 | 100 | 43 | 225 | 54 |

## What stands in the way

| miss | the measurement |
|---|---|
| Fleet commands | The edges together woke 210,000 to 270,000 a second for the first 3 s, and reached 640,000 only in the sixth. Group 0's lane was 50 to 64% busy meanwhile. So the pace is now the limit, and the lane would be next, at under twice that rate. |
| Other writes meanwhile | The needless wake-ups that were put off then come at once: the edges sent 2 million datagrams in one second, and dropped 7,800. That this causes the waits is an inference. |
| The last alarm | In run 3 the backlog had gone after 4 s, and some of the edges' datagrams had been ignored or dropped until then. The last gateways then sat out their own timeouts, which grow by half with each miss, and a third of their edges were dead. That is by the clients' rules, and no single gateway was traced. Shorter timeouts would feed an overload, and were not tried. |
| A command at the peak | In run 5 one load machine had a p99 of 1,054 ms, and the other nineteen at most 152. Run 8 was not traced. |
| Everyday writes in run 8 | Not traced. The same run had 178 ms in a later window. |

## Wrong guesses

- **That a simple model of stalls would show what the grants lose.** In a model that simply stood still for 60% of the time, the old rule carried 95% of what was possible. [The simulator of speed](busy-hosts.md) showed the loss.
- **That the first sitting's misses were all the code's.** The same release that took 16.8 s with a site lost took 1.0 on the third sitting's machines, with about as many cores withheld on average. What counts is probably whether a starved machine is in a quorum.

## What the changes cost an overload

`4cb9b6e4` and `36fa8305` took turns at three cases of `bench/overload`, on an idle machine of 32 cores. Every audit passed. [Performance](../docs/performance.md#overload) has the ranges.
The rates are as before. **After a failover at 0.9, steady gateways' p99 was worse in every run:** 819, 942 and 860 ms, against 377, 582 and 377. Priority commands had 512, 319 and 262, against 352, 909 and 186. Which change caused that was not traced.
