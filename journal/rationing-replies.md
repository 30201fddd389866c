# Rationing an edge's replies

## The problem

[An overload stopped all writes](bugs/an-overload-stopped-all-writes.md) wherever edges and replicas shared interfaces. Three earlier measures had each saved some replies: [passing over old requests and spreading bursts](fewer-packets.md), [ordering refused replies](full-interface.md) and [naming the wait](naming-the-wait.md).
None bounded the replies, so a large enough backlog always filled the interface.

## The rule

**An edge sends no more replies than leave the servers' streams their room, and takes only the requests that it can answer.** Package `ration` has it, without I/O.

An ignored request costs no packet. One that is kept without a word goes to another edge too, and is logged and answered twice. One that is told `retry_later` costs as much as its answer would have.

| part | what it does |
|---|---|
| `Gauge` | Estimates the replies that the interface carries, from refusals, the drivers' drops, or the links' repeated segments. |
| `Pacer` | Sends no more than that. The rest wait in the queue that refused replies already had. |
| `Ration` and `Share` | Admit new writes at that rate, less each `Held`. Cohorts have shares, and gateways that have been ignored longest go first. |
| `buffer`, in `datagramdoor` | The same rule where the edge's processors are the limit: the kernel drops what could not be read in time. |
| `Acceptor.Thin` | Leaves dials unanswered while the edge is turning many away. |

It replaced the passing over of old requests, the smoothing of bursts and the shortage that drove both. It needs no change to gateways or to the protocol.

The independent test that found the collapse wrote nine trial patches, which showed that pacing and ignoring are the cure. This design keeps their ideas, and differs as below.

## What was tried

These are single runs of `bench/overload`'s first version, on eleven cores of a busy machine. Rates are thousands of writes a second. The interfaces leave room for about 19.5.

| step | result |
|---|---|
| 0.7.0, at 1.5 times the capacity | 0.0, for good |
| The trial patches | 17.2 with a driver that drops, and steady gateways' p99 was 426 ms. With a silent loss 11.5 and 1,540 ms. |
| Any loss sets a limit, as in those patches | Not built. Another program's drops, a lossy path or a pause would cut the limit again and again. So only a loss of a tenth, for 150 ms, cuts the rate at first. Lighter ones then take at most 40% more, and are borne after that. |
| That rule, with a driver that drops | 18.1, and 389 ms. But a calm load of 0.7 had a p99 of 786 ms, against 328 with 0.7.0, since nothing spread its bursts. A light drop now sets a limit of 1.25 times the rate. |
| **A wrong guess:** the links lose as large a share as the replies | 12.1 with a silent loss. The links repeated 6% of their segments while 80% of the replies were lost: replies leave in bursts, and a stream slows down. |
| Take a link's repeats for a sign without a size, and search between the usual rate and the present one | 18.5, and 397 ms |
| Count a repeat only once its link delivers again, so that a cut path sets no limit | It collapsed in the simulator: a stream that has backed off delivers nothing. An outage now cuts the limit, but slowly below the usual rate. |
| Send the links' probes before a tick's replies | In the simulator they always found room, and the loss was noticed 1.4 s late. They follow the replies now. |
| Charge the answer to a repeat against the ration | A herd at 97% of the interface had a p99 of 672 to 861 ms in the simulator, whatever was saved up or queued. Such answers go last anyway. Without the charge it was 257 ms. |
| Ignore each request by itself | Gateways that write every 2 s carried 16.3: a quarter of what was logged was answered `gap`, or was a repeat. Ignoring the rest of a window with its first write gave 22.1, since a request may hold several writes. |
| Halve the limit at most, at each loss | At four times the capacity the first 3 s carried 4.4 of 10.5, with three elections. A measured loss now cuts it at once. |
| End the thinning of dials with the overload | The dials that had been left unanswered all came at once, and caused two elections. The share now grows by a quarter in each 250 ms. |
| Shorten the buffers while the door counts as behind | It never did on a starved core, where ticks come just after the door has run: 8.9 and 10.8, with no recovery. Asking whether a socket was emptied gave 12.9 of a best of 15.8. The trial patches had 11.9. |

## The simulator

`speedsim` now gives the streams' segments room in the same interface as the replies. A lost segment holds up its stream for two round trips, and a second loss for 200 ms, doubling. With no ration it collapses as the real processes do, which its earlier model of assumed stalls did not.
Its streams are harsher than Linux's, which go on sending behind a lost segment.

## On separate machines

**The question,** written before the machines were started: does the ration keep the rate where real interfaces are the limit? One machine cannot say, since its rig limits only one direction, at a fixed rate, and costs no processor time.
The smallest cluster that may answer it has three machines, each with a replica and an edge, one for the audit, and enough others to offer about twice what those three carry. 0.7.0 and the new code run in turn: rising steps, and then a failover near the limit.

Three machines of 4 cores ran out of processors first, and did not collapse. Three of 8 cores did, with seventeen of 4 cores for the gateways. The runs took 79 core-hours in all.
The load was 80, 160 and 260 thousand writes a second for 5 s each, then 400 for 10 s, and 80 for 20 s. Gateways woke once, and made about two writes. The audits were complete, and found nothing wrong.

| in the order of the runs; rates in thousands a second | during the 400 | the worst second | pending at the end | commands' p99, s | steady gateways' |
|---|---|---|---|---|---|
| 0.7.0 | 40 | 12 | 0 | 2.9 | 4.0 |
| the ration (`3a1e33ee`) | 188 | 80 | 0 | 10.9 | 12.3 |
| and new requests pass old ones, as in 0.7.0 but sooner | 77 | 42 | 0 | 6.5 | 11.3 |
| the ration, with its limit fixed at 62,000 replies a second | 222 | 118 | 0 | 5.7 | 8.7 |
| the ration, on a later commit that logged round trips | 84 | 45 | 0 | 10.2 | 17.6 |
| and a reply that says to wait is charged as three, twice | 122; 111 | 59; 58 | 0 | 18.9; 19.9 | 24.9; 20.4 |
| 0.7.0 | 7 | 3 | 3.7 million | 24.4 | 32.2 |
| the ration | 112 | 58 | 0 | 13.8 | 18.6 |

**The collapse is gone, but the rate is not kept.** The best was 260 to 310. The hosts withheld from 0.1 to 3.7 cores of a machine, and that changed within minutes, so single runs say little of the two trials. Both are in the history, and were removed.
A failover at 150,000 writes a second harmed neither version: the p99 was 225 ms with 0.7.0, and 311 with the ration. That load proved to be well below the limit, so a failover near the limit has run only on one machine.

### What stands in the way

1. **These interfaces delay packets long before they drop them.** At the limit that drops give, about 110,000 replies a second, a round trip between two servers took 20 to 35 ms, against 5 in a calm. With the limit fixed at 62,000 it took 7 to 13 between the two sounder machines.
   The primary takes longer trips for a queue in its pipeline, and cuts the grants: to 90 to 450 kB in one dip, against 8 MB when the rate was highest. The gauge needs a sign of delay.
   TCP's smoothed round trip rose by 12 to 30 ms, but delayed acknowledgements add 14 to it on an idle link. [The path tests](#a-sign-of-delay) give that sign now.
2. **Ignored gateways fill the way in.** In one overload the gateways sent 1.15 million packets a second, and the servers got a third of them. That loss spares no priority credential, which is why commands waited longer than in 0.7.0's better run.
   Only `retry_later` quiets a deployed gateway. An edge would have to tell a full way in from a full way out, and then spend replies on it. The clients' own back-off was not changed.

### A second sitting

**The questions,** written before the machines were started. First, on two idle servers and a few senders: how do the delay and the loss of a stream depend on the datagrams that its host sends and receives? No rig can model these interfaces without that.
Then, on the same three servers and seventeen load machines: does a sign of delay keep the rate, and does a failover near the limit stop anything?
The runs took 114 core-hours.

**The interface.** One server sent and received datagrams at fixed rates, in thousands a second, while it exchanged small messages with another by TCP.

| sent | offered to it | received | the stream's median round trip, ms |
|---|---|---|---|
| 0 to 220 | 0 | | 2.6 to 3.0 |
| 0 | 400 | 220 | 3.7 |
| 60 | 300 | 172 | 3.5 |
| 100 | 200 | 159 | 3.5, and a p99 of 80 |
| 140 | 140 | 126 | 26, of which 24 on the way out |

So both directions share one capacity, of about 240,000 packets a second. An excess of incoming packets does not harm another host's stream, but it takes room from the outgoing ones, which then wait in a queue of 2,000.

**The trials.** These machines carried from 150,000 to 260,000 writes a second, which changed within minutes. Each run offered 260,000 for 8 s. Single runs say little, so they were read beside each edge's counts for every second. The last three had a first fix to the grants too, as had the second run of the refusals.

| trial | lowest second, thousands | steady gateways' p99, s | what the counts showed |
|---|---|---|---|
| as it was | 52; not kept | 3.1; 10.5 | Two replies in three were `Held`. The delay was 20 to 90 ms, and edges' queues 40 MB. |
| ignore what would wait over 40 ms for a grant | 97 | 7.3 | Short queues, but the same delay, and so as many `Held`. |
| refuse that instead, with a wait of 5 s | 47; 24 | 0.6; 9.8 | Few repeats at first. The returns then filled the interface, and a short burst would have waited 5 s too. |
| new requests pass old ones, which are told 3 s | 49 | 8.9 | The delay made even new ones late. |
| a limit by delay, with the first of those | 88 | 5.2 | Next to no `Held`, no queue, and a delay of 5 to 9 ms. |
| a limit by delay, with the third | 168 | 1.3 | The same, so the order no longer mattered. |

The first three are in the history, and were removed. The counts also showed [grants that fell to their floor](bugs/grants-fell-to-their-floor.md).

### A sign of delay

A probe now carries a path test, which replicas answer at once. The least delay of the tests that leave the machine is the sign, and `brake.go` has the rule.

**A wrong guess:** that a delay in a surge is sign enough. With it alone, two of three runs on separate machines were the best of their turn, with steady gateways under 1 s. In the third the hosts withheld half of the processors.
Edges took that for a queue, and cut their replies to 1,500 a second. On one machine, starved edges carried 1.5 to 2.6 thousand writes a second, against 6.3 to 14.1 without the sign.
So a delay now only lowers a limit that losses have set, to no less than 0.35 of it or than the calm rate. The price is that an overload's first seconds still dip.

In `speedsim`, whose streams now wait in the interface too, a queue of 100 ms carried 0.1 to 0.6 of the capacity without the sign. With it that was 0.8 in the third second, and then 0.9.

| on separate machines, in turn; thousands a second | offered | carried, without the first second | lowest second | steady gateways' p99, s | the reader's lag, s |
|---|---|---|---|---|---|
| 0.7.0 | 260 | 21, 93, 215 | 4, 39, 117 | 1.2, 1.0, 0.4 | 2.1, 2.0, 1.8 |
| the ration by losses | 260 | 147, 255, 91 | 47, 238, 33 | 4.9, 0.2, 0.8 | 8.3, 2.3, 1.2 |
| and by delay alone | 260 | 169, **32**, 173 | 116, 29, 88 | 1.0, 14.7, 0.9 | 1.9, 0.2, 2.8 |
| *another sitting:* the ration by losses | 300 | 135, 136, 103 | 102, 62, 41 | 4.9, 4.2, 9.4 | 2.8, 1.8, 2.9 |
| **and by delay, as kept** | 300 | 180, 149, 153 | 131, 102, 122 | 3.6, 6.1, 5.4 | 3.9, **27.5, 22.5** |

The last row also has the fix to the grants. Every audit was complete, and found nothing wrong. The reader's long lags were not traced. In both runs a second server was starved, and earlier runs without the sign had lags of 32 and 47 s.

A primary was frozen for 1 s under 150,000 and 200,000 writes a second. The longest gap was 184 and 190 ms with 0.7.0, and 328 and 196 ms with the sign of delay alone. At 200,000, 0.7.0 had already fallen to 33,000 before the fault.
So had the rule as kept, to 28,000, in its one run on starved machines. Its longest gap was 500 ms.

**What still stands in the way** is the second point above. Ignored gateways fill the way in, and steady ones lose their datagrams with them. That is why they wait longer than with 0.7.0, which told every gateway to wait and then stored little.

## What an independent test found

A model that had not written the ration tried it on one machine, and found these faults, each with a file in `bugs/`.

| fault | rule since |
|---|---|
| [Another interface's drops](bugs/another-interfaces-drops-held-an-edge-back.md) | Only an interface that has had about as many packets as the replies counts. |
| [Lossy paths between sites](bugs/lossy-paths-held-an-edge-back.md) | After one cut, repeats count in a surge only if gateways are missing replies too. Repeats that outlast the cuts end the limit, and a trial finds that out. |
| [Lossy gateways beside them](bugs/lossy-gateways-and-links-thinned-dials.md), found later | Dials are thinned only if the links lose more than the least that they have lately lost. |
| [Operators could not connect](bugs/thinned-dials-shut-out-operators.md) | Their addresses are spared. |

Requiring missed replies for the first cut too came 250 ms late, and the simulator then carried half to three quarters of the capacity.

## On one idle machine

[Performance](../docs/performance.md#overload) has the table. The rate is kept, at 90% of the best or more, wherever outgoing packets are the limit. At twice the capacity the p99 was back within 1 s by the backlog's end.
The bystanders' waits are of the whole run. Where those miss their targets, the cause was not traced.

The sign of delay ran in turn with the commit before it, three times each, with two cases at a time. It changed nothing beyond the spread, as these queues take only 12 ms.

| thousands carried; steady gateways' p99, ms | before | after |
|---|---|---|
| twice the capacity | 15.2 to 18.0; 336 to 1,229 | 18.0 to 18.3; 258 to 811 |
| with a silent loss | 18.1 to 18.2; 762 to 1,065 | 16.8 to 18.1; 672 to 1,163 |
| a failover at 0.9 | 17.8 to 18.8; 352 to 471 | 17.5 to 17.9; 336 to 426 |
| starved edges | 12.3 to 15.7; 7,864 to 10,617 | 15.0 to 15.4; 7,799 to 8,651 |

Starved replicas, a busy fleet, TLS and two groups ran only once or twice each, on a busy machine. Slow disks, HTTPS, MQTT and gateways of 0.6.0 did not run. What the ration costs a calm cluster was not measured by itself.
