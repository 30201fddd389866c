# One machine: the peers, the baseline and faults

From `bench/peers` (`go run . run -peer P -workload W -window T`), on an otherwise idle 32-core virtual machine
whose speed varies by a third between sittings. Cells list three runs. In every Harrowgate run the records stored
equalled the writes acknowledged. [Performance](../docs/performance.md) has the current figures.

## Speed

The first three rows are one sitting with 5 s windows. dragonboat's is a second, minutes later, with 4 s windows.

| | W1 k/s | W1 CPU s/M | W2 k/s | W2 p99 ms | W3 p99 ms | W3 p99.9 ms |
|---|---|---|---|---|---|---|
| `baseline` | 198, 185, 214 | 47, 48, 46 | 984, 983, 918 | 53, 57, 55 | 17, 23, 17 | 32, 46, 25 |
| `f1e9398` | 236, 228, 217 | 45, 47, 47 | 1199, 1168, 1080 | 43, 45, 49 | 11.8, 9.9, 11.6 | 16, 20, 18 |
| `nats8-always` | 75, 69, 62 | 212, 205, 212 | 127, 129, 116 | 444, 455, 486 | | |
| `dragonboat-noop` | 206, 343, 347 | 30, 20, 20 | 281, 370, 388 | 228, 198, 94 | 7.4, 6.7, 6.9 | 11, 11, 16 |

W1 is below dragonboat, not twice it. Each write there is its own TLS record each way, which dragonboat, with
its load inside the leader, does not pay: the edges take about 28 s a million, over half of it in system calls,
the replicas 18 and the generator 44. Together they keep 20 of the 32 cores busy, and each of a dozen hand-offs
waits its turn. W3's latency has the same cause. With sixteen writes to a record, the servers' cost falls to 10.

The generator first made a time-out for every attempt. Without it dragonboat ran W1 at up to 347k/s and
20 s a million, against 211k/s and 51 when the targets were set (with 10 s windows). Removing it also, at first,
made every dragonboat write fail for want of a deadline, and the run printed zeros. A run that acknowledges
nothing is now an error.

## All in one sitting

Commit `dafb3fe` and `baseline`, alternately with the peers, in 5 s windows.

| | W1 k/s | W1 CPU s/M | W2 k/s | W2 p99 ms | W3 p99 ms | W3 p99.9 ms |
|---|---|---|---|---|---|---|
| `baseline`, with its own generator | 184, 206, 214 | 48, 46, 46 | 411, 568, 646 | 214, 126, 119 | 36, 115, 101 | 55, 155, 145 |
| `dafb3fe` | 227, 192, 249 | 45, 47, 44 | 1136, 1030, 1260 | 45, 53, 41 | 11.6, 13.9, 10.1 | 26, 24, 15 |
| `dragonboat-noop` | 177, 321, 335 | 33, 21, 21 | 288, 368, 368 | 211, 163, 133 | 6.6, 6.1, 6.3 | 9, 8, 8 |
| `dragonboat-session` | 301, 296, 279 | 29, 30, 32 | 217, 187, 174 | 172, 189, 217 | | |
| `nats8-always` | 87, 72, 63 | 190, 205, 211 | 160, 132, 131 | 354, 476, 446 | | |

**The first two rows overstate the gain.** Today's generator did not finish against the old servers ([why](#the-generator-and-the-old-servers)). So `baseline` ran with its own generator and client, which took 28-39 s of CPU a million in W2
against 9-10. The table under "Speed" is the more modest comparison: about a fifth more in W2.

In the second round the machine waited two to four times as long for its host's processors as in the others, and that round
alone misses W2's targets. We count it. With the primary killed at 150,000 writes/s the longest gap was 8, 12 and 9 ms,
and nobody reconnected or registered again.

### The generator and the old servers

The load had finished; it was counting the records that hung. Since `94984f7`, before the release, a consumer sends a new frame type,
Follow. The old edge calls it malformed and hangs up, and the consumer dialled again for ever. That would have met any user whose client
was newer than their edges, so a consumer now fails once every edge has said so (`a222877`). With `-read-back=false` the generator
takes the count from status, and one generator serves both builds.

## Faults at 150,000 writes/s

Commit `044a27e`, with the event at 3 s of 5. No gateway reconnected in any run.

| event | longest gap ms | p99 before, ms | p99 after, ms | other |
|---|---|---|---|---|
| primary killed | 26, 27, 23 | | | |
| primary frozen | 168, 156, 151 | | | |
| handover | 5, 6, 4 | 13.2, 11.0, 10.7 | 11.6, 11.5, 10.3 | |
| primary killed, 1,030,000 idle sessions | 293, 79, 74 | | | the first run passed six views, the others two |
| backup killed | 4, 3, 9 | 10.8, 9.6, 21.4 | 10.8, 9.4, 14.5 | |
| backup frozen | 4, 2, 3 | 12.4, 9.4, 12.8 | 11.5, 8.9, 12.8 | |
| backup rebuilt, 55,000 idle sessions | 10, 13, 22 | 15.4, 11.2, 11.1 | 23.9, 27.5, 33.3 | table back in 951, 829, 887 ms |
| backup rebuilt, 1,030,000 | 21, 26, 14 | 123, 130, 124 | 133, 140, 129 | table back in 1739, 1689, 1673 ms |
| consumer catching up (8 s run) | 7, 5, 5 | 12.3, 11.5, 10.7 | 13.5, 10.9, 11.1 | 971k, 1101k, 1125k records/s |

The rebuilds came before the first checkpoint, so they replayed the log and do not time a checkpoint's transfer.
They doubled p99, probably because all five replicas share one disk.

The rows with a million sessions are not like the others. A table that full is under pressure, so the 10,000
gateways take turns. Those rows also have a fault of the benchmark in them, which the next section describes.

### A nearly full table

With 1,030,000 idle sessions p50 was 50-100 ms before any fault. The suspect was the table's size, but the cause of most
of it was the benchmark, which filled the table with priority credentials. That reserves a 64th of the slots, so 2,192
were left for 10,000 gateways and not 18,576, and they queued. It now uses ordinary ones.

These are `leader-killed` runs, six of each row, taken alternately while a low-priority job used half the cores.
That job alone doubled the first row's p50, so compare the rows only with each other.

| table | p50 ms | p99 ms | longest gap ms | `retry_later` answers |
|---|---|---|---|---|
| no idle sessions | 8-14 | 39-87 | 11-36 | 0 |
| 1,030,000 priority ones | 102-153 | 312-418 | 19-39 | 3,400-11,100 |
| 1,030,000 ordinary ones | 44-58 | 119-208 | 23-38 | 0 |

No registration queues now. What is left is probably processor time: each write is a visit, with a third packet and three
commit numbers, and the generator shares the cores. One run in a quieter moment had a p50 of 10 ms, against 19 ms
with priority sessions.

The gaps of 74-293 ms did not come back in 26 runs with the full table, whose longest was 59 ms, so their cause is not
known. Two guesses were wrong or too small. The first checkpoint falls due at about the time of the kill, but with one
after every 32 MiB the gap was 59, 43 and 52 ms, against 52, 37 and 41. And six views need not be slow: each
view belongs to one replica, so a candidate skips up to four. One run passed six with a gap of 14 ms.

### Like for like

Those rows compared gateways that take turns with gateways that do not. Lapsed sessions fill the table without causing pressure, and
idle ones in a small table cause it, so both can be held equal. All four have 1,000 gateways at 150,000 writes/s, and
`-connections 1000 -window 2600ms`:

| table | flags |
|---|---|
| 1,000 | `-lease 2s` |
| 1,048,576 | `-lease 2s -settle 2s -idle-sessions 1048576` |
| 2,000, taking turns | `-slots 2000 -idle-sessions 1000` |
| 1,048,576, taking turns | `-idle-sessions 1047576` |

The longest gap in the half second after the event, in ms, with the median in bold. The first two columns are `0a8a2a8` on a machine that
ran nothing else, but whose host was busy. The others are `71c0364` on a shared one. Nobody reconnected.

| table | handover | killed | killed again | frozen |
|---|---|---|---|---|
| 1,000 | 13, 11, 4, 9, 4, 8: **8.5** | 19, 15, 13, 13, 13, 15: **14** | | 152, 155, 141: **152** |
| 1,048,576 | 3, 5, 4, 5, 11, 8: **5** | 10, 20, 7, 14, 10, 16: **12** | | 149, 152, 165: **152** |
| 2,000, turns | 9, 13, 10, 7, 7, 6: **8** | 11, 11, 12, 12, 8, 14: **11.5** | 8, 13, 27, 10, 9, 12: **11** | 150, 137, 137: **137** |
| 1,048,576, turns | 7, 4, 7, 4, 6, 4: **5** | 14, 17, 10, 24, 10, 24: **15.5** | 19, 18, 13, 18, 13, 18: **18** | 145, 143, 152: **145** |

Only a kill is slower with the large table, by 4-7 ms, which is over 20%. We suspected the checkpoint that falls due then, but a handover
meets the same one. The time passes before any replica can know: Linux frees a dead process's memory before it closes its sockets.
In six more pairs, a spare connection to the primary closed this long after the signal:

| table | resident, MiB | socket closed, ms | gap, ms |
|---|---|---|---|
| 2,000, turns | 132-141 | 6.5, 5.3, 7.9, 9.0, 6.4, 6.8: **6.7** | 12, 14, 16, 14, 13, 11: **13.5** |
| 1,048,576, turns | 478-487 | 15.2, 10.5, 15.2, 8.1, 10.7, 8.7: **10.6** | 22, 16, 13, 15, 18, 16: **16** |

That is the whole difference. The heap is already on huge pages, and noticing sooner would take a timeout of under 10 ms, so it stays.

## Ten-second windows

[Performance](released-figures.md#against-peers) has `f11af73`, `baseline` and the peers in one sitting, with one generator for both builds.
By medians, W1 is 17% faster than `baseline` for 11% less CPU, W3's p99 went from 25 to 9.3 ms, and W2 did not move.

Each round ran etcd, NATS and `baseline` in 200 s, and then `f11af73` and dragonboat in 145. The machine's processors waited
7, 72 and 195 s for the host's in the first halves, and 2, 25 and 3 in the second. So the first round is the fairest: it has W1
11% faster, and W3's p99 at 8.1 ms against 24. Two of synced NATS's W3 runs and all of etcd's ended with writes unanswered, and
stored no more than those beyond what they acknowledged.

### W2 and the disk

W2's p99 was 41-53 ms in 5 s windows, and about 118 in three of the six 10 s runs of the two builds. On another machine of the same
kind, `f11af73` ran W2 with its data alternately on the disk and on `tmpfs` (`TMPDIR=/dev/shm`), while `/proc/diskstats` was read each second:

| data on | thousand writes/s | p99, ms | longest gap, ms |
|---|---|---|---|
| the disk | 779, 993, 966, 1,102 | 126, 138, 132, 156 | 78, 116, 79, 142 |
| `tmpfs` | 695, 1,076, 1,271, 1,397 | 76, 65, 63, 54 | 41, 36, 30, 18 |

In every run the disk took 1.3-1.9 GiB/s for four to seven seconds, and then about 0.4 for one to three. That looks like a burst allowance of the
host's, which a 5 s window ends too soon to meet, but it was not confirmed. The machine that ran the faults wrote half as much again without such a tail.
`tmpfs` is no ideal disk either: it misses 50 ms too.

### "Before" is not normal

The faults' first sitting at `f11af73`, with the flags in [Performance](released-figures.md#faults-at-150000-writess):

| event | p99 before, ms | while it lasts | from the event on | other |
|---|---|---|---|---|
| backup killed | 8.7, 13.0, 21.7 | | 5.6, 5.2, 5.6 | |
| backup frozen | 17.8, 10.1, 11.6 | | 6.5, 4.9, 5.8 | |
| backup rebuilt | 8.6, 8.2, 9.1 | 7.4, 6.7, 7.0 | 7.1, 6.5, 6.8 | table back in 304, 347, 298 ms |
| consumer catching up | 14.4, 13.7, 19.4 | 11.2, 8.0, 7.5 | 8.0, 6.0, 6.0 | 1.37, 1.66, 1.47 million records/s |

Every fault seems to help, because a run's first seconds are its slowest: with no event at all, p99 fell from 18-20 ms to 9-14 at the
same moment. Judged against "before", a fault that doubled p99 could pass. So the second sitting alternated the faults with such a run.

## The whole fleet

One machine has to run 300,000 TLS clients and their emulated links, as well as 19 to 26 edges and five replicas. At `3dac03f`, three
runs each of `steady` and `storm` at scale 1 fell behind while the gateways connected, and none recovered for good. The meters' p99 reached 14-88 s, and the
drill itself ran 2.5-8 s late, so such runs time the machine rather than the cluster. Four audits passed. The other two runs outlasted their drain: one was
stopped, and one failed with 33 writes pending and a replica and the consumer not read to the end. Replicas reached 1,287 MiB, which led to
[the limits on memory](memory-in-overload.md).

At `f11af73`, three runs of `steady` held a replica to 641 MiB, but none finished: 3.3, 4.6 and 4.0 million of 25.5 million writes were pending
when the drain ended. The consumer was 87-107 s behind at p99, and from about 110-130 s the replicas warned that their 4 GiB were nearly full.
In each run the audit could not read one backup to the end, and found nothing else wrong but the consumer's shortfall.

That is worse than `3dac03f`, and not through the machine. On the same one, minutes later, one run of `3dac03f` acknowledged every write by 207 s and
passed its audit. On another, the two alternated, each with its own drill (`timeout -s INT 76 harrowgate drill steady`):

| commit | million records after 72 s | thousand a second from 45 to 72 s |
|---|---|---|
| `3dac03f` | 7.2, 9.0, 7.3 | 133, 168, 112 |
| `f11af73` | 5.6, 6.1, 6.6 | 83, 89, 88 |

Both kept the machine equally busy. Which commit made the difference, and whether it is in the servers, the client or the drill, **was not traced**.

## Datagrams by default

Did sealed datagrams, yielding and fair queues slow these workloads? At first, all three. `5758157` against `0f406fd`, each with its own client and generator, alternately, in 3 s windows:

| | W1 k/s | W1 CPU s/M, servers + generator | W2 k/s | W2 p99 ms | W3 p99 ms |
|---|---|---|---|---|---|
| `0f406fd` | 244, 262, 268 | 43 + 44, 41 + 43, 40 + 42 | 1,250, 1,376, 1,345 | 49, 40, 44 | 13.7, 7.9, 8.6 |
| `5758157` | 226, 240, 241 | 40 + 30, 39 + 29, 40 + 30 | 965, 948, 885 | 77, 80, 79 | 19.3, 10.2, 72 |

Yielding is not among the causes, since the generator registers each client, which leases. They were [one reader for all of a process's sockets](client-throughput.md#thousands-of-sockets-in-one-process),
[a late move to streams](choosing-edges.md#when-a-stream-is-better), and [windows that held back bursts](write-path.md#with-datagrams). With those mended (`c989110`), in 5 s windows:

| | W1 k/s | W1 CPU s/M | W2 k/s | W2 p99 ms | W3 p50 ms | W3 p99 ms |
|---|---|---|---|---|---|---|
| `0f406fd` | 208, 239, 252 | 45, 42, 41 | 1,133, 1,185, 1,297 | 51, 44, 41 | 4.7, 7.1, 4.4 | 14.5, 14.3, 8.4 |
| `c989110` | 293, 249, 294 | 39, 41, 39 | 1,003, 1,039, 1,157 | 66, 54, 47 | 5.4, 3.7, 3.4 | 13.6, 7.2, 6.5 |
| `dragonboat-noop` | 157, 336, 357 | 37, 21, 20 | 264, 355, 404 | 216, 193, 133 | 4.0, 3.6, 3.4 | 6.6, 5.4, 5.0 |
| `dragonboat-noop-tls` | 156, 204, 234 | 65, 60, 57 | 321, 355, 378 | 165, 110, 116 | 7.7, 6.5, 6.2 | 16.1, 10.8, 9.9 |

The machine waited 97, 78 and 11 s for its host's processors in the three rounds, so the last is the fairest. W2 is still 11% slower than before. Its clients spend about their first 256 writes on
datagrams and then shake hands again, which reaches into the window. With a warm-up of 4 s it was 8% (1,177 against 1,280, one run on a shared machine): a replica now takes 0.34 µs to apply a write, against 0.22-0.25.

### At the end

`98c25cc` and `baseline` under one generator, in 5 s windows (`-window 5s -read-back=false`). The machine waited 171, 139 and 34 s for its host's processors.

| | W1 k/s | W1 CPU s/M | W2 k/s | W2 p99 ms | W2 CPU s/M | W3 p50 ms | W3 p99 ms |
|---|---|---|---|---|---|---|---|
| `baseline` | 194, 206, 220 | 48, 46, 47 | 1,036, 970, 1,125 | 46, 48, 41 | 11, 12, 11 | 10.6, 11.9, 8.3 | 1,033, 985, 496 |
| `98c25cc` | 248, 228, 301 | 43, 44, 39 | 911, 901, 1,086 | 59, 80, 47 | 15, 15, 13 | 6.3, 4.8, 4.0 | 12.6, 9.7, 7.6 |
| `dragonboat-noop` | 173, 306, 325 | 35, 24, 22 | 255, 346, 377 | 240, 118, 165 | 35, 24, 23 | 4.4, 4.0, 3.9 | 7.6, 6.3, 5.9 |
| `dragonboat-noop-tls` | 165, 192, 211 | 66, 65, 62 | 312, 309, 343 | 218, 128, 113 | 45, 48, 45 | 8.4, 8.5, 7.5 | 15.1, 69, 13.7 |
| `nats8-always` | 65, 65, 86 | 221, 217, 190 | | | | | |

All the aims are missed: W1 is 0.75-1.4 times dragonboat and not 2, W2 2.6-3.6 times and not 4, and W3's p99 1.3-1.6 times dragonboat's. With dragonboat's clients behind TLS,
W1 is 1.2-1.5 times it, and W3's p99 is the lower in every round. [The roofline](write-path.md#with-datagrams) says why W1 cannot double here. In W3 a write has four more hops
between processes than dragonboat's, each of which wakes a thread.

`baseline`'s W3 was still working off its first second inside the window, so do not read a gain from that p99: it was 24-34 ms in [an earlier sitting](#ten-second-windows). The cause was
not traced. This generator gives each server six processors, which may suit the old edges badly.

### Three versions in one sitting

`6ae5b46`, `0f406fd`, `fd22cad` and dragonboat ran in turn, in 5 s windows, on 32 cores that ran nothing else. The two old versions had the generator and client of `0f406fd`. The machine waited
117 and 67 s for its host's processors in the last two rounds. Every run stored as many writes as it acknowledged. [Performance](figures-of-0.2.0.md#one-machine) has the rates and each p99.

| | W3 p50, ms | W2 p99, ms |
|---|---|---|
| `6ae5b46` | 8.0, 5.9, 6.7 | 63, 49, 51 |
| `0f406fd` | 6.8, 5.2, 3.8 | 58, 52, 49 |
| `fd22cad` | 3.2, 3.1, 3.0 | 61, 56, 49 |
| `dragonboat-noop` | 3.7, 4.2, 3.3 | 198, 205, 172 |

Against `0f406fd`, W1 is 15-23% quicker in each round, and W2 2-8% slower. W1 is no quicker than at `6ae5b46`. The rounds differ by more than the versions do.

### With copies from the edges

`8c068cd`, dragonboat and `bb7f426` ran in turn, in 5 s windows, on 32 cores that ran nothing else. Each build had its own client and generator. Every run stored as many writes as it acknowledged.

| | W1 k/s | W1 server CPU s/M | W2 k/s | W2 server CPU s/M | W3 p99 ms |
|---|---|---|---|---|---|
| `8c068cd` | 253, 304, 256 | 43, 39, 44 | 1,107, 1,135, 1,075 | 13.0, 12.3, 13.1 | 7.0, 6.5, 7.6 |
| `bb7f426` | 243, 252, 233 | 44, 44, 47 | 978, 1,048, 1,016 | 14.0, 14.0, 14.3 | 9.9, 8.6, 10.5 |
| `dragonboat-noop-tls` | 151, 228, 205 | 72, 57, 62 | 253, 328, 324 | 58, 47, 46 | 12.0, 10.8, 14.4 |

**On one machine the new build is slower**, and all the aims are missed: W1 at twice dragonboat, W2 at 8 CPU s a million, and W3's p99 at half of dragonboat's. [Most of the loss was won back](one-machine.md).

In an earlier sitting `ce04ef0`, which has the new controller and queue, was level with `8c068cd`. In the next, `c9363b7`, whose edges [send their batches to every replica](spreading-entries.md), cost 47-55 s in W1 against
`ce04ef0`'s 42-46, and 16-19 in W2 against 14, though its host was the busier. Copies spare the primary's network, which loopback does not have, and they cost five sends for each small batch.
The generator's cost rose too, from 34-37 to 39-41 s in W1. A profile gave about 1.5 µs of that to reading the clock that outlasts a suspend. The rest **was not traced**.

W2's profile has no peak. In ns for each write of the cluster, before the changes below:

| process | all | the largest parts |
|---|---|---|
| each of two edges | 2,700 | sending to the replicas 1,050, reading and checking clients 900, answering them 450 |
| the primary | 1,900 | reading edges and proposing 850, applying 350, decoding 140 |
| each of four backups | 1,450 | reading copies 400, applying 320, decoding 150, joining copies 150 |

Eight seconds a million would leave the replicas about 500 ns each beside such edges, and reading and storing the bytes take that much.

| change | effect, by profile, in four alternate runs | |
|---|---|---|
| One system call for an edge's large batch, not one for each TLS record | 1,045 to 833 ns at each edge | `da93848` does the same |
| Prefetch every write's topic, not only a submit's first | applying: 335 to 267 ns at each replica | `9664773` |
| Prefetch a whole window before decoding it | decoding: 150 to 125 ns, with ranges that overlap | `9664773` |
| all three, by the servers' CPU | 14.5-16.0 to 13.6-14.6 s a million | |
| A pause of 1 ms between an edge's batches while it is busy | W1: 47-48 s against 49-53. With 64 connections, 23 k/s against 24-27. | not kept |
| The same with 400 µs | Nothing beyond the noise. | not kept |

A context that thousands of clients share makes `Publish` contend for its lock: its `select` is a seventh of the generator's time in W2. A gateway has one client, so that was left.
