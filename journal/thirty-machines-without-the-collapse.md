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
The limits are [those of the first table](where-the-time-goes.md#the-limit). The bare machines were not measured again.

## The first table

`4cb9b6e4` is the code before this work on speed. It played the gateways for both builds. Each cell is one run, and the numbers give their order. Every audit was complete, and found nothing wrong.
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
