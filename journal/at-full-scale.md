# The fleet at full scale, and a million gateways

Yielding, fair queues, datagrams and the new read side were each built and measured at a small scale. These runs put them together on separate
machines, and most of what they found had not shown on one. [Performance](figures-of-0.2.0.md#method) describes the machines.

## The first collapse was the load machines'

The first `steady` (`54f5687`) had a p99 of 42 s. The load machines were at 90%, gateways made 578,485 connections and gave up 535,795 dials, and we
blamed the handshakes. A ramp twice as long changed nothing, which should have been impossible. A profile of a shard then showed 86% of its time in `bind`.

Each machine had 33,000 gateways and 16,384 ephemeral ports. Linux searches the whole range before it fails, and a gateway without a UDP socket stays on TLS. With
a wider range the same run had a p99 of 133 ms, and a load machine used two cores instead of seven. We had told everyone the wrong cause before taking the profile.

## A million gateways

`million` asks for 500,000 writes/s from 1,000,000 gateways, which all make their first handshake within 40 s. Each row is one run, with 16 edge machines.

| commit | acknowledged a second | what limited it | what was done |
|---|---|---|---|
| `b108b45` | 90,000, at 18.8 messages a write | Edges, ten of them with 4 cores, were full of handshakes and dropped 40,000 datagrams a second each. Unanswered gateways repeated whole windows to other edges, and dialled. It never recovered. | [Congestion control for datagrams](datagram-overload.md), and [handshakes that yield](edge-overload.md) |
| `c1253ff` | 250,000, falling to 80,000 | With 8-core edges, the primary's apply loop. Then 25 million of 45 million commit numbers went to writes that were only rejected, and there were 98 million `retry_later` answers. | [Such writes stay out of the log](edge-overload.md), [a receipt keeps a whole window](yielding.md), and `retry_later` counts as congestion |
| `e682325` | about 230,000, without falling | The apply loop, at about 2.8 µs a write on a backup. The observer read 500 records a second at times, so the disks filled. The run was stopped without an audit. | [Readers remember late verdicts](read-side.md) |
| `e682325`, a write every 6 s | 166,775, which is all that was offered | Nothing. The audit passed, the worst window's p99 was 203 ms, and that of the primary's death 150. | |
| `a360809` | 377,000, and 403,000 at best | Probably the same loop, on quicker machines; no profile was taken. The observer and the consumer now kept up. Commands' p99 stayed at 274-319 ms, while the meters' backlog took theirs to 68 s. | |

The first two audits failed as incomplete, and found nothing lost or doubled in what they read. In the last run the observer found each of the 40,010,196 acknowledged
writes once. Its audit is incomplete too, because two witnesses missed records that were released to keep the disks from filling.

We had expected packets to be the limit, as they were with TLS. They were only for the first run. Each cure uncovered the next cause, and none of the three
collapses had appeared on loopback until it was looked for with the right part starved. The common lesson is that a protocol which may repeat anything anywhere needs
congestion control as much as TCP does. Without it, an overload of a few percent feeds itself.

### What several groups would need

One group applies its log on one goroutine. With a million credentials nearly every write brings a registration, ends another session, and misses the cache in the table, the
receipts and the tags. That takes [1.1-1.3 µs](apply-loop.md) on a 32-core machine of its own, where five replicas make 470,000-500,000 writes/s. On these virtual machines it
takes over twice as long. It has since become [about two fifths cheaper](apply-loop.md), and `million` was not run again. The primary's network was at 110 MB/s of the 250 or more that it has, and an edge machine used under half of its cores.

So 500,000 writes/s from a million gateways needs two such groups on the quicker machines, and three on the slower, each at the 167,000 that was measured with a good p99. Credentials would be dealt to groups by a hash.
Each group would then remember a third as many, which `steady` suggests is cheaper. Edges hold nothing and could serve all the groups. What would be lost is the one order
of commits: a consumer would merge three streams, with a position in each, and a topic's offsets would have to be per group. This was not built.

The rate was **not measured for 2, 4 and 8 edge machines**. One of 4 cores [saturates at 85,000-99,000 writes/s](transports.md), so five or six should match what one group applies.

## The bad day's audit

The first three runs of `bad-day` (`4570565`) met their targets, with the live group's worst p99 at 311, 319 and 324 ms, and failed their audits as incomplete. The slow backup had trailed by
20 s. The observer frees the log 5 s after it has read it, so that backup never got those records, and its witness could not digest them.

| option | outcome |
|---|---|
| Excuse a replica that a fault slowed | Not built. It would pass a run in which that copy was never compared. |
| Keep the log while a replica lags (`cdb56ef`) | Not enough: one run, 369 ms, incomplete again. A backup that a quorum needs takes a checkpoint first. It then looks current, while it still fetches the records before that. |
| Also keep the log for 40 s instead of 5 (`2e9bd11`) | The audit passed, with every replica read to the end. |

The audit's rules, the faults and their times were the same in all five runs. The last had 8-core edge machines.

## Backlogs, and readers that crawled

`backlog` offers 1,200,000 writes/s for 20 s. Each row is one run.

| commit | carried | commands' p99, before and during | light gateways' | then |
|---|---|---|---|---|
| `4570565` | 640,000-730,000/s | 182, 287 ms | 131, 229 ms | The consumer fell behind, the disks filled after 30 s, and it then read so slowly that writes stopped for 20 s at a time. 2.1 million were left pending. |
| `e682325` | 350,000-520,000/s | 190, 279 ms | 137, 217 ms | Every write was acknowledged. The observer still read only about 150,000 records a second, the disks filled after 50 s, and p99 was 4.6 s while they were full. The audit was incomplete. |

Both causes were in [how readers find verdicts](read-side.md). With both mended, `million` read 440,000-490,000 records a second under load. A full disk stops priority writes too, so a slow reader is a writers' problem.

`backlog` was run again only on six cores, at a tenth of its size, with five replicas on two of them and a budget of 512 MiB. The audit passed, the consumer's lag had a p99 of 1.1 s, and the log never passed 173 MiB (one run). **That
confirms little**, since `e682325` did as well there: a small machine's pipeline is too short for verdicts to be late. Nor did replicas that ran half the time, with payloads eight times as large, make either old build fail.
So the bulk windows were also pinned at their ceilings, at a twentieth of the size and a budget of 768 MiB:

| build | consumer's lag at p99, ms | the log's peak, MiB | audits |
|---|---|---|---|
| `4570565` | 1,100, 1,130, 770 | 574, 260, 282 | passed |
| with both cures | 418, 291, 414 | 262, 261, 258 | passed |

With both edges on one core, which six readers of everything then fill, the disks became full in the old build's one run, and in one of the new one's two. Nothing slows the writers for a reader's sake until the disk does.

## Backlogs, vanishing clients and a crowded table, again

These ran at `fd22cad` on five replicas of 8 cores, ten edge machines of 4, and only seven load machines of 4, with a least round trip of 4 ms between them. The replicas had a budget of 20 GiB. Each row is one run.

| `backlog` | thousand writes/s in the backlog | commands' p99: before; in the surge's first window; while it drains, ms | light gateways' | audit |
|---|---|---|---|---|
| as built | 280-404, about 350 | 190; 242; 229-242 | 139; 180; 162-170 | None. Our schedule stopped the observer a moment before it wrote its record. |
| without the [halved slack](fair-queues.md#slack-against-rate) | 332-438, about 400 | 178-186; 283; 256-258 | 133; 219; 182-193 | Passed, with 31,038,872 records. |

The first row's waits are from the shards' own records, and its observer had counted the same number of records. So on real machines the shorter queue saves commands about 25 ms, and costs backlogs an eighth of their rate. We kept it, since the wait comes first.
In the second run p99 was normal within a second of the backlog's end, and the consumer's lag was 328 ms at p99. The readers no longer crawl.

The surge's second window had 389-451 ms in both runs. That is probably when 20,000 uploaders shake hands for their streams. In the second run, light gateways on one load machine had 1,040 ms there, and those on the other six 209-252.

The other two runs passed their audits, and **asked too much of the load machines**. A gateway's handshake runs on the one thread that also sends the writes of 10,000 neighbours.

| | p99 of `meters`, ms | by load machine, best and worst | the drill's lateness at p99 on those two |
|---|---|---|---|
| `vanishing`, while vanished clients hold the slots | 174-178 | 168 and 188 | |
| while 70,000 more shake hands in 5 s | 819-2,916 | 406 and 3,375 in the last such window | 126 and 901 ms |
| `crowded --scale 0.3`, from 10 to 20 s after the ramp | 10,224 | 1,524 and 14,549 | 307 ms and 12 s |
| from 30 to 40 s after it, with the primary killed | 1,589 | 1,360 and 2,785 | |

No edge dropped a datagram at its socket in `vanishing`, and none averaged over 76% of its processors. That points at the load machines, but a run with more of them is needed to show it. The killed primary left a gap of 24 ms.

A first run of `vanishing` was lost, with a tenth of the fleet never served. Our script had put fresh folders of the same cluster under the replicas, and one edge started while two of the old replicas still ran. It learnt their commit number, 38 million, and
the new log had not reached that. Putting old copies under a running edge on one machine gives the same endless wait. [Operations](../docs/reference/commands.md#salvage) already forbids it, and nothing says why the writes wait.

## Six edge machines

Six machines of 4 cores were to carry the fleet with one lost. They do not carry its *first boot*: 300,000 full handshakes in 20 s, at about 1.1 ms each, need nearly three of each machine's cores.
In one run (`e682325`, across three sites) gateways waited up to 57 s for their first turn, and one machine was cut off meanwhile. The backlog was gone by 100 s, p99 was then 274-311 ms, and the audit passed.
Ten machines take the same ramp with a p99 of 143 ms from 30 s on.

## Runs that were lost

One set of three runs (`storm`, `failover` and `listening`) has no report. Copying new files to 72 machines took longer than the time allowed before the start, and the observers refused to begin late.
In its `listening`, all ten edge machines were at 95%. A second set was started again for the same reason.

## Listeners

`listening` was run again at `a360809`, with 16 edge machines of 8 cores and three edges on each. Each of 77,352 commands was heard once, 6 ms after the log at p99, and the writers' p99 was 141-156 ms.
In the seven seconds after the load ended, the view changed twice and one replica's memory reached 1,494 MiB, from 600.

We blamed the listeners, which all stop and delete their positions then. It was the drill's five witnesses. From the end of the load each asked the primary for *every* named position, twice a
second, to find the observer's notice. For each list the primary made three copies of 300,000 positions, and any operator's `harrowgate consumers` did the same. That reproduces the memory and the view changes; which rule made the primary give way was not traced.

`go test ./test -run '^$' -bench ManyPositions -benchtime 1x` has 300,000 positions and 20,000 writes/s. All of it ran on six cores of a busy machine, with the logs in memory, where the writers' p99 at rest was 15-58 ms.

| | writers' p99, ms | a replica's peak, MiB | views |
|---|---|---|---|
| five operators list them, before | 298, 502, and a list that did not come in a minute | 1,274, 1,136, 1,251 | 7, 4, not counted |
| **in pages of 50,000, one at a time** | 29, 51, 79 | 401, 396, 415 | 0 |
| all are opened | 51, 53, 327 | 300 | 0 |
| all are committed | 48, 44, 66 | 326 | 0 |
| all are deleted | 45, 64, 68 | 366 | 0 |

The last three rows were no different before. Two more runs of the new code are left out: one overlapped another benchmark, and one had its logs on a disk that other work shared, and seven views while the positions were opened.
Streaming one long answer was the other option. It was not built, since a slow operator would hold the frozen state, and no answer may pass 256 MiB, which is about a million positions. Topics, whose list copied every name for each page,
now use the same selection. The witnesses ask only for their own credential's positions. `listening` was not run again at full scale.

`-bench 'Listeners$'` has 15,000 real listeners on one edge, which is what a process's files allow there.

| | writers' p99, ms | a replica's peak, MiB | views |
|---|---|---|---|
| idle | 36, 12, 17 | 181 | 0 |
| their edge dies, and they move to the writers' two | 133, 108, 120 | 206 | 0 |
| all stop | 39, 23, 19 | 200 | 0 |

The move took 35-38 s, with the listeners on what the cluster left of the same cores. In its profiles a third of an edge's time went to handshakes, and an eighth of a replica's to scans. Nothing stood out, so nothing was changed.

## A thousand machines

All 1,000 started, in eleven minutes. There were five replicas, an observer, 24 edge machines of 4 cores, and 970 of one core. Both runs (`a360809`) were scheduled by one command, since a command
takes half a minute to reach them all. The replicas' records were collected first. Both audits passed, with every replica read to the end.

| | [947 machines, with TLS](released-figures.md#947-machines) | now |
|---|---|---|
| `steady`, p99 by window | not run | 1,966 ms from 30 to 40 s, and then 137-176 |
| `storm`, the live group's p99 | 43 s | 143 ms, and 172 in the worst window |
| a returning gateway's first acknowledgement, p99 | 48 s | 446 ms |
| its backlog | 107 s | 1.8 s |
| the longest gap, with the primary killed | | 30 ms |
| an edge machine's packets a second, inwards | 30,000-45,000 | 6,000-8,000 |

The first window misses the target of 250 ms. Writes that fell due from at least 14 s until 35 s had a p99 of 1-6 s, while the median was normal and the drill was on time. The second run had the same ramp,
and a first window of 145 ms. These machines' tunnels can delay the first packets between two of them by seconds, and in the first run every pair was new. That fits, but we did not confirm it.
