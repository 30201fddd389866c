# The figures of the first release

This is what `0f406fd` measured, with every run and each target that it met or missed. The designs that came
after it start from these misses. [Performance](../docs/performance.md) has the current figures.

Sync, mutual TLS and deduplication are on in every Harrowgate figure. [Targets](#targets) lists each one as met,
missed or not measured.

**Hardware**, except in the last section: a 32-core AMD EPYC virtual machine with 125 GiB, Linux and Go 1.26. All five
replicas, the edges and the load share its cores and one virtual disk. Speed varies by a third or more between such machines
and between sittings, so compare within a sitting. Nothing else ran unless a figure says *shared*. A cell lists every run, in
order. Figures are from commit `f11af73`, with 256-byte writes, unless they say otherwise.

## Against peers

One sitting of three rounds, with 10 s windows. `baseline` is Harrowgate at that tag (`6ae5b46`), under the same generator.

    go build -o harrowgate ./cmd/harrowgate
    go build -C bench/peers -o ../../peers .
    ./peers run -peer harrowgate -harrowgate ./harrowgate -workload W1

| W1: 2,000 connections, 1 in flight | thousand writes/s | p99, ms | server CPU, s a million | largest server, MiB |
|---|---|---|---|---|
| **Harrowgate** | 267, 228, 246 | 13, 16, 14 | 40, 44, 42 | 142 |
| `baseline` | 241, 202, 211 | 16, 17, 18 | 43, 48, 48 | 135 |
| dragonboat, no deduplication | 260, 358, 342 | 17, 8, 9 | 24, 20, 20 | 2,128 |
| dragonboat, sessions | 320, 267, 268 | 9, 12, 12 | 27, 33, 32 | 2,060 |
| NATS JetStream, 8 streams, synced | 88, 86, 72 | 58, 61, 68 | 190, 194, 209 | 559 |
| NATS JetStream, 8 streams, not synced | 153, 146, 123 | 53, 59, 64 | 147, 151, 164 | 745 |
| etcd | 40, 43, 38 | 126, 108, 112 | 423, 399, 413 | 385 |

| W2: 2,000 connections, 16 in flight | thousand writes/s | p99, ms | server CPU, s a million | largest server, MiB |
|---|---|---|---|---|
| **Harrowgate** | 967, 1,134, 1,050 | 118, 45, 117 | 9.0, 9.8, 9.5 | 161 |
| `baseline` | 923, 1,089, 1,095 | 119, 62, 43 | 9.6, 10.1, 10.0 | 153 |
| dragonboat, no deduplication | 392, 371, 383 | 150, 105, 100 | 21, 21, 21 | 2,601 |
| dragonboat, sessions | 206, 185, 179 | 192, 201, 199 | 39, 42, 44 | 2,218 |
| NATS JetStream, 8 streams, synced | 159, 151, 134 | 368, 384, 460 | 122, 126, 132 | 797 |
| NATS JetStream, 8 streams, not synced | 212, 210, 177 | 343, 378, 431 | 111, 111, 128 | 1,010 |
| etcd | 31, 34, 31 | 8,018, 1,728, 2,587 | 502, 474, 509 | 798 |

| `W3-150k`: 150,000/s open loop, 10,000 connections | p50, ms | p99, ms | p99.9, ms | server CPU, s a million |
|---|---|---|---|---|
| **Harrowgate** | 4.2, 4.9, 4.8 | 8.1, 9.9, 9.3 | 12.4, 18.0, 13.6 | 52, 54, 54 |
| `baseline` | 5.8, 6.7, 6.4 | 24, 34, 25 | 53, 94, 80 | 56, 58, 58 |
| dragonboat, no deduplication | 3.3, 4.2, 4.0 | 4.8, 6.7, 6.1 | 6.3, 8.5, 9.0 | 39, 41, 42 |
| dragonboat, sessions | 4.0, 6.1, 5.2 | 91, 378, 282 | 122, 426, 338 | 52, 55, 55 |
| NATS, synced: 121,000-150,000/s | 795, 952, 2,167 | 1,522, 3,951, 3,899 | 1,687, 4,160, 4,186 | 135, 149, 147 |
| NATS, not synced: 144,000-153,000/s | 385, 335, 858 | 1,682, 2,567, 3,539 | 1,859, 2,759, 4,009 | 146, 152, 150 |
| etcd: 29,000-34,000/s | 5,720, 5,374, 5,865 | 10,582, 11,318, 11,234 | 12,295, 12,476, 12,247 | 509, 481, 546 |

In every Harrowgate run the records stored equalled the writes acknowledged, and no attempt failed. W3 logs over 400 MiB, and a
checkpoint falls due at 288. Read the tables with [the peers' versions, settings and caveats](../bench/peers/README.md#caveats). Above all:

- dragonboat is a library. Its load runs inside the leader with no client network, and it discards payloads. Against it,
  its CPU and memory include the generator.
- Only Harrowgate encrypts, and its CPU includes two edges. Eight NATS streams have no single order.
- NATS and etcd fall behind in W3, so their latencies grow with the run. etcd also fails most attempts in W2 and W3.
- In rounds two and three, the machine [waited longer for its host's processors](against-peers.md#ten-second-windows) during the
  runs of etcd, NATS and `baseline` than during the others.

## Faults at 150,000 writes/s

The same command, on a second machine. The event comes 3 s into the load. In every run the records stored equalled the writes
acknowledged, and no gateway reconnected or registered again.

| `-workload`, first sitting | longest gap in acknowledgements, ms |
|---|---|
| `leader-killed` | 7, 13, 11 |
| `leader-frozen` | 151, 165, 159 |
| `handover` | 3, 3, 2 |

A killed process closes its sockets at once. A machine that loses power does not, so expect the frozen row's gap for that.

| `-workload`, second sitting | p99 before, ms | while it lasts | from the event on | other |
|---|---|---|---|---|
| `W3-150k`, with no event | 19.0, 20.2, 17.7 | | 13.5, 9.2, 9.3 | |
| `backup-killed` | 12.3, 14.1, 8.9 | | 7.9, 8.7, 7.8 | gap of 1, 1, 2 ms |
| `backup-frozen` | 12.7, 22.1, 19.8 | | 8.0, 9.4, 8.4 | gap of 1 ms at most |
| `backup-rebuilt -idle-sessions 55000 -event-at 9s -window 13s` | 11.4, 17.0, 15.6 | 10.9, 10.2, 9.4 | 10.6, 9.9, 9.4 | 65,000 sessions back in 316, 368, 392 ms; the records too in 3.9, 4.1, 4.2 s |
| `catch-up` | 7.1, 15.2, 12.6 | 11.7, 12.3, 9.3 | 8.6, 10.2, 7.7 | 1.43, 1.20, 1.41 million records/s |

A run's first seconds are its slowest, so compare with the first row rather than with "before". [The first sitting](against-peers.md#ten-second-windows)
ran these four faults too.

## Past saturation

From the first sitting of the faults. No view changed, and the records stored equalled the writes acknowledged.

| `-workload` | in flight | thousand writes/s | p99, ms | largest server, MiB | told to retry, thousands |
|---|---|---|---|---|---|
| `W2` | 32,000 | 1,544, 1,584, 1,487 | 35, 34, 37 | 157, 157, 163 | 0 |
| `overload` | 256,000 | 1,128, 1,113, 1,251 | 1,015, 1,034, 1,029 | 369, 392, 362 | 0: it fits the edges' queues |
| `overload -payload 1024 -window 5s` | 256,000 | 413, 585, 491 | 1,330, 1,102, 1,369 | 660, 654, 610 | 47, 77, 81 |

## 300,000 gateways on one machine

**One such machine cannot carry scale 1**, since it also runs 300,000 TLS clients and their emulated links. It carries
[about half](drill-load.md#where-it-stands). Three runs of `harrowgate drill steady` acknowledged 102,000, 101,000 and 96,000 writes/s of 150,000, and
[outlasted their drain](against-peers.md#the-whole-fleet). Each ended with 3.3-4.6 million writes pending, and failed its audit because a replica
and a consumer had not been read to the end. No view changed. The largest replica took 620, 632, 641 MiB, and the largest edge 497, 488, 477.
Such an overload is [only partly understood](repeats-in-overload.md#the-second-was-only-partly-explained): from 45 to 72 s, `93a3ccf` stores 91, 103, 96 thousand writes/s, where the
older `3dac03f`, with twice the memory, stores 110, 118, 148.

`harrowgate drill pipeline` fits at scale 1: 50,000 gateways and 149,816 writes/s, on links of 40-300 ms that lose 1-5%.
All three runs passed the audit, each with 17,233,376 writes acknowledged and none rejected, unknown or pending. For the gateways with
16 in flight, ready latency had a p50 of 188 ms and a p99 of 1.15, 1.15, 1.13 s. The largest replica took 285 MiB.

`harrowgate drill failover --scale 0.3` surges to 300,000 writes/s and loses its primary meanwhile. Three runs at `c116a7f` passed the audit, each with 11,404,934
writes acknowledged. The worst window's p99 was 125, 126, 125 ms, and the longest wait 0.74 s.

## Other ways in

`bench/ways/run.sh` at `8ab6191`; the last three rows are from a sitting at `29d77fc`. [The journal](other-ways-in.md) has more cases.

| closed loops of 2 s | connections, in flight on each | writes/s | p99, ms |
|---|---|---|---|
| HTTPS, 16 bytes | 500, 1 | 92,184, 89,664, 113,213 | 16, 16, 13 |
| HTTPS, 256 KiB | 16, 1 | 1,462, 1,418, 1,628 | 26, 33, 29 |
| Bare frames, 16 bytes | 2,000, 16 | 1.70, 1.74, 1.87 million | 31, 31, 28 |
| Bare frames, 256 KiB | 16, 2 | 1,747, 1,788, 1,817 | 30, 30, 29 |
| Go client, one hot topic | 2,000, 16 | 1.21, 1.24, 1.35 million | 66, 57, 50 |
| Go client, 100,000 topics | 2,000, 16 | 1.21, 1.22, 1.24 million | 67, 62, 67 |
| Go client, alone | 1, 1 | 845, 894, 918 | 1.6, 1.5, 1.5 |

| whole commands | seconds |
|---|---|
| `publish`, 50,000 lines in order | 3.9, 3.9, 3.7 |
| `publish --parallel 256`, 2,000,000 lines, which gives up their order | 5.1, 4.8, 4.7 |
| `consume`, 2,000,000 records | 0.91, 0.84, 0.86 |
| `consume --json`, the same | 2.1, 1.7, 1.8 |
| `GET /v1/records`, the same | 2.4, 2.1, 2.3 |
| `consume` of a narrow prefix, 1 record among them, with a fixed wait of 0.1 s | 0.12, 0.12, 0.12 |
| Restart of all five replicas, nearly empty | 0.34, 0.47, 0.38 |
| The same with a full disk budget: 3.6 GiB each, all verified | 6.6, 6.0, 6.8 |
| `consume` of 1 record in that log, after the restart | 0.14, 0.13, 0.13 |

On a shared machine at earlier commits, one [Python client](second-client.md) made 3,737, 3,813, 3,122 writes/s of 100 bytes, and
[a consumer](consumer-catch-up.md#options) behind an emulated 20 ms and 100 MB/s read 231,000, 263,000, 267,000 records/s.

## Targets

A target is met only if its worst run meets it.

### Speed and failover

| target | result | figure, and the cause of a miss |
|---|---|---|
| W1: twice the best peer | **missed** | 0.8, 0.6 and 0.7 times dragonboat; 2.9 times synced NATS by medians. [Processor time sets the rate](write-path.md), and the generator takes half of it. Each write is its own TLS record and system call each way, which dragonboat does not pay. |
| W2: three times the best peer | **missed** | 2.5, 3.1 and 2.7 times dragonboat without deduplication; at least 4.7 times it with sessions. See the next row. |
| W2: 1,000,000/s at p99 <= 50 ms | **missed** | 967,000/s and 118 ms at worst. Five logs put 1.3-1.9 GiB/s on one disk, and in a rerun [that fell to about 0.4 after some seconds](against-peers.md#w2-and-the-disk), probably by the host's throttling. The [second machine](#past-saturation) met it in all three runs. |
| W3: p99 <= 5 ms, p99.9 <= 15 ms, with checkpoints | **missed** | 9.9 and 18.0 ms at worst beside the peers; 14.6 and 23.4 in the second sitting of the faults. Servers and load keep 18 cores busy, and [at each hop a thread waits for one](write-path.md#the-stages). |
| W1: at most 25 s of server CPU a million | **missed** | 40-44 s. [The edge's two socket calls alone](write-path.md#the-floor) take 11-16, and the five replicas about 18. |
| Gap: 200 ms killed, 400 ms frozen, 50 ms handover; nobody reconnects | met | 13, 165 and 3 ms at worst. |
| The same with 1,048,576 sessions, within 20% | **missed** for a kill | [Medians, small table against full](against-peers.md#like-for-like), with gateways taking turns: killed 11.5 and 15.5 ms, handover 8 and 5 (`0a8a2a8`); killed 11 and 18, frozen 137 and 145 (`71c0364`, shared). Linux frees a dead process's memory before it closes its sockets. |
| p99 within 25% with a backup dead or frozen | met | 9.4 ms at worst, against 9.2-13.5 with no fault. |
| p99 within 25% with a backup being rebuilt | met | 10.9 ms at worst, against the same. [One of six runs at `c300b26`](rebuilding.md#figures) rose by 32%. |
| Rebuild 65,536 sessions in 1 s, and 1,048,576 in 8 s | met | 0.39 s at worst for 65,000, and [1.9, 2.1, 2.2 s for 1,040,000](rebuilding.md#figures) (`1973ad1`). Both include a checkpoint's transfer. |
| A consumer catches up at 2,000,000 records/s | **missed** | 1.20-1.66 million over both sittings; 2.05-2.56 in the first once the writers had stopped. It shares its process with the load, and its cores and disk with everything. |
| Writers' p99 within 25% meanwhile | **missed** | At worst 34% above the same round's run with no event, and 64% above its own "before". [Whether the disk or the cores cause it](consumer-catch-up.md#from-one-million-records-a-second-to-two) was not traced. |
| No needless view change in 30 minutes at full load, in overload, or on 2 cores | met at full load; shorter runs only for the other two | [Thirty minutes at 150,000 writes/s](faults.md#thirty-minutes-without-faults) had none. [Five minutes of `overload`](timeouts-under-starvation.md#later-runs) had none on 8 cores (300,000 writes/s of 1,024 bytes) or on 2 (86,000/s) at `05e3571`, and nor had 18 minutes of an overloaded drill on 2 cores at `afdc145` (one run each, shared). |
| Timers suit replicas 20 ms apart | met | [Three sites](#faults-under-the-fleet) kept their view until one was cut off. |
| Past saturation, memory is bounded and the excess is told to retry | met | [660 MiB at most](#past-saturation), and 678 MiB in the five minutes on 8 cores. |
| Past saturation, throughput holds | **missed** | 70-84% of W2's, with pauses of up to 0.9 s. [At 256 bytes that is the generator starting](memory-in-overload.md#where-that-throughput-goes): a lighter one lost nothing. At 1,024 bytes it still lost 7-31%, and edges copy such frames twice (`9e76a98`, shared). See also the overloaded [`steady`](#300000-gateways-on-one-machine). |
| `failover` at scale 1 | **missed** | See [the highest rate](#the-highest-rate). It [passes at scale 0.3](#300000-gateways-on-one-machine). |

### The fleet

These are the targets that one machine can show. The others need [separate machines](#separate-machines).

| target | result | figure, and the cause of a miss |
|---|---|---|
| `pipeline`: no write swallowed, doubled or out of order | met | Three audits at scale 1 passed. |
| A replica takes at most 1 GiB | met | 641 MiB at worst in the overloaded `steady`, and [682 MiB](memory-in-overload.md#options) in overload with the receipts full (`2b5f196`, shared). |
| An edge takes at most 40 KiB a connection | met here, but [not in `failover`](#the-highest-rate) | 31-32 KiB in the overloaded `steady`: the largest edge over the mean edge's gateways. [18-20 KiB](edge-connections.md) with 19,000 connections that keep up (`3044cee`). |
| Churn of 10,000,000 registrations: memory and checkpoints level off | met | [`peers churn`](eviction.md#in-real-replicas), through five replicas: the primary held 487 MiB after 4 million and 489 after 10, with checkpoints of 58.3 and 59.7 MiB. At 1,048,576 slots: 751 and 755 MiB, and checkpoints of 127.3 from 6 million on (`2b5f196`, one run each, shared). Three more runs at the default cap ended at 501-505 MiB. |
| A registration's cost is flat from 1,000 to 1,048,576 slots | nearly | [0.8-0.9 µs against 1.1-1.2](eviction.md#cost), from cache misses (the state machine alone, shared). |

## Separate machines

Thirty-seven virtual machines: five replicas and an observer of 8 cores, 17 or 18 machines of 4 or 8 cores with two edges each, and 13 or 14
of 4 cores for gateways. Each replica had a 6 GiB disk budget and a [witness](../docs/reference/drill.md#witnesses). The network was tunnelled and used the machines' own cores: a 2 ms
round trip, 70-100 MB/s on a stream, and about 300 MB/s a machine. Processors differed by up to a factor of two, and their hosts had other tenants.
Eight edge machines [were too few for its packet rate](separate-machines.md#too-many-packets). [Across machines](../docs/reference/drill.md#across-machines) has the commands.

Latencies are ready latencies, and include the drill's own lateness. **No audit found a write lost, doubled, reordered or falsely acknowledged, or
replicas that disagree.** Three audits below failed as incomplete, and say so: both of `failover`, and the one on 947 machines. None of these runs has the
changes after `f11af73`, which concern a full disk and queued registrations.

### The scenarios at scale 1

Three runs each, on two sets of machines. Every audit passed, with no write rejected, unknown or pending, no active session evicted, and no credential on two sessions.

| scenario, commits | target | result | figures |
|---|---|---|---|
| `steady`: `05e3571`, `8699b4a`, `f11af73` | 150,000 writes/s | met | 25,502,329 writes a run. The meters' p50 was 100, 102, 102 ms, and their p99 143, 156, 158. |
| | p99 <= 200 ms in every window | **missed** | The meters' worst window: 145, 176, **246** ms. That last one slowed every gateway at once and was not traced; the run's next worst was 162. The controls' worst: **203, 217, 258**. They are 1% of the writes and have one in flight, so a write can wait for the one before: about 168 ms is the link's. |
| | no wait over 3 s | met | 1.85, 1.37, 2.82 s. |
| | at most 4 messages a write | met | 2.91. |
| `storm`: `9e76a98`, `f11af73` twice | first acknowledgement in 2 s at p99, 10 s at worst | met | 1.39, 1.41, 1.44 s, and 3.5, 3.5, 4.0 s. |
| | backlog in 10 s at p99 | met | 2.2, 2.3, 2.4 s. |
| | the live group's p99 within 25% | **missed** | 215, 324, 324 ms in the storm's worst window, against 135-197 before. At its peak of 260,000 writes/s [a stream between replicas is full, and load machines lose packets](spreading-entries.md#striping-sooner). |
| `pipeline`: `f11af73` | nothing swallowed, doubled or out of order | met | 17,233,376 writes a run. With 16 in flight, p99 was 1.18 s each time. |
| `slow-links`: `c8ffa4f`, `f11af73` twice | p99 <= 2 s; nobody starves | met | Meters 1.21, 1.18, 1.15 s; controls 1.38, 1.38, 1.34. Longest wait 8.5, 10.3, 8.1 s. |
| `evicted`: the same | every write ends known, and happens once | met | 16,122,999 writes a run, with 13,624, 31,963, 34,033 evictions. |

| in these runs | cores | memory |
|---|---|---|
| the primary | 1.3-1.8 | 466 MiB at most on any replica |
| a backup | 0.5-1.1 | |
| an edge machine's two processes, with about 17,000 connections | 0.4-0.8, and 1.2-1.5 more for the tunnel | 24-28 KiB a connection in `steady`; 34 KiB a gateway in `storm`, which leaves dead connections |

### Faults under the fleet

`steady`, lengthened, with the faults one after another. Two runs (`c0c18d3`, `9e76a98`); both audits passed, with 52,490,602 and 47,991,602 records, and no view changed without
cause. A power cut dropped every unsynced write. The [promise check](../docs/internals/promises.md) ran on the same replica machines during the second, and all its rules held.

| fault | the meters' p99 in that 10 s window, ms; about 150 without a fault |
|---|---|
| power cut to the primary | 274, 231 |
| power cut to two replicas | 252, 279 |
| power cut to all five, for 2 s | 9,961, 5,964; no acknowledgement for 3.7 and 3.4 s |
| the primary and a backup cut off | 811, 614 |
| the primary can hear but not send | 262, 256 |
| the primary can send but not hear | 623, 565 |
| the primary paused, then woken | 256, 291 |
| a slow disk | 549, 496 |
| clocks moved by an hour, either way | 154, 174 |
| an edge machine lost | 5,505 in the second run: its gateways wait out 5 s of silence. The first, before they were [spread](separate-machines.md#losing-edges), had 14,418. |

| one run each; every audit passed | commit | result |
|---|---|---|
| `storm`, with a power cut to the primary at 120 s | `ab7703f` | First acknowledgement 1.41 s at p99 and 3.2 s at worst; backlog 2.3 s; the live group's worst window 260 ms. |
| `steady` on ideal links, with a backup's machine destroyed and replaced | `ab7703f` | The checkpoint came in 1.2 s. The replica was normal 25 s after it started, and had every record after 50 s. p99 meanwhile: 69-105 ms. |
| `steady` in three sites, 2+2+1, 10, 20 and 20 ms apart, with the edges 10 ms from the primary | `f11af73` | The meters' p50 was 131 ms, and their p99 172-238 by window. The view changed only for the next row. |
| The same run, as the primary's site and a third of the edges were cut off for 35 s | | No acknowledgement for 197 ms. p99 was 9.7 s and 2.1 s in two windows, while 100,000 gateways found other edges, and at most 650 ms afterwards. Longest wait 32 s. |

### The highest rate

25,000 gateways with bursts of 16, on ideal links, stepped up every 10 s. One run each, and each audit passed.

| edge machines | commit | p99 at 200,000 writes/s, ms | 300,000 | 400,000 | 500,000 | 600,000 |
|---|---|---|---|---|---|---|
| 1 | `f11af73` | 29 | 203 | 223 | 2,163 | 7,078 |
| 2 | `ab7703f` | 21 | 45 | 56 | 133 | 141 |
| 8 | `ab7703f` | 17 | 34 | 88 | 111 | 154 |

| target | result | figure, and the cause |
|---|---|---|
| 1,000,000 writes/s at p99 <= 50 ms | **missed** | 300,000. From two edge machines on, the limit is the replicas' network. A million needs over 300 MB/s into and out of each replica, which is all that it has. |
| `steady` on ideal links: p99 <= 20 ms | **missed** | 34-56 ms by window, with a p50 of 17-22 (`ab7703f`). [The primary's tunnel is busy with the packets of 34 edges](separate-machines.md#small-batches), and the drill was itself 4.5-9 ms late. |
| `failover` | **missed** | Its surge to 1,000,000/s is two to three times what this network carries, and **both audits failed as incomplete**: the observer was still reading when the drain ended. At `c8ffa4f` all 38,003,510 writes were acknowledged, with a p99 of 85 s. At `f11af73`, [one backup served every reader and two lagging replicas](separate-machines.md#failover), the disks filled, and 2,201,644 writes were left pending. Replicas peaked at 734 MiB, and edges at 47 KiB a connection, which misses that target too. |

### 947 machines

Of 1,000 machines asked for, 947 started: the 37 above and 910 of one core. Each of 923 held 325 gateways. There was time for one run, `storm` with the primary killed
at 120 s (`f11af73`), so **`steady` was not run at this size**.

| | |
|---|---|
| writes | All 31,496,794 were acknowledged, none rejected or unknown. The observer and the consumer each found every one, once and in order. |
| evictions | 44,017. Gateways noticed 38,753 of them, and none of those sessions was active. |
| audit | **Failed as incomplete.** The records of three witnesses were lost with their machines, and a fourth replica, which had lagged, was not read to the end. So the replicas' copies were not all compared. |
| latency | **Every target missed.** The live group's p50 was 3.1 s and its p99 43 s, as bad before the storm as in it. A returning gateway's first acknowledgement took 48 s at p99, and its backlog 107 s. |
| cause | Some edge machines, each now with 923 peers, [could not pass their packets](separate-machines.md#947-machines). Their gateways stayed with them, and held slots that the others needed. |
| memory | 668 MiB at most on a replica, and 385 MiB in an edge. |
