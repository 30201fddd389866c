# Where a write's time goes

## The problem

With one write in flight on each of 2,000 connections (W1) a cluster made about 230,000 writes/s for 45 µs of server time
each. The aims were 660,000 and 25 µs. At 150,000 writes/s (W3) p99 was over 10 ms, against an aim of 5. The earlier
explanation, a dozen hand-offs, was a guess.

All figures are from `bench/peers` on one 32-core virtual machine that also runs the generator, with 2 or 3 s windows. A cell
lists alternating runs. Those marked *shared* had other work beside them: there, processor time is good to about 5%, and rate and
latency only to a factor of two.

## The stages

Temporary timestamps at `6189be7` followed each batch, and the third replica to sync it. Means in ms, in the fastest of three runs:

| stage | W1 | W3 |
|---|---|---|
| the edge's batch waits for its link | 0.63 | 0.28 |
| to the primary | 0.48 | 0.28 |
| waits to be proposed | 0.18 | 0.11 |
| to the backup | 0.76 | 0.46 |
| waits for the previous sync | 0.71 | 0.62 |
| its own sync | 1.29 | 0.95 |
| the acknowledgement | 0.42 | 0.34 |
| to the apply lane, and applying | 0.42 | 0.29 |
| answers to the edge | 0.47 | 0.30 |
| **edge and back** | **5.4** | **3.6** |
| the client's median, which adds the edge's sockets and the generator | 8.5 | 5.9 |

No stage stands out, and the disk only seems to. Then we took causes away from W1 (*shared*, one to three runs each, at `7d5699d`):

| | edge and back, ms | thousand writes/s | server + generator, µs a write |
|---|---|---|---|
| as it is | 5.0-5.6 | 227-238 | 46-50 + 47-49 |
| data on `tmpfs`, so a sync takes 0.06 ms | 4.3 | 196-257 | 48-51 + 47 |
| that, and servers at real-time priority | 1.15 | 199 | 76 + 50 |

So a hop is slow because the thread that it wakes waits for a processor: `schedstat` shows 110-125 µs for each of a replica's
wake-ups, and more waiting than running. Yet a quarter of the processors are idle, since this kernel packs threads together. Taking the
wait away only moves the queue to the generator. **The machine gives 19 to 25 cores, and W1's rate is that, divided by the
processor time of servers and generator together.** W3 uses 18 of them, which is why it queues.

## The floor

`go run ./bench/socketfloor`, which was removed after `0f406fd`, moves a request and an answer over each of 2,000 loopback connections on one thread, with no TLS and nobody to wake.

| the server's side, µs | send | read |
|---|---|---|
| system calls | 6.6, 6.4, 9.3 | 1.5, 1.5, 2.4 |
| `io_uring`, 40 to a call | 8.3, 8.0, 6.7 | 1.5, 1.6, 1.5 |

The client's side costs the same. Under full load the edge's two calls take 11-16 µs, since they also wake the peer and miss the cache. So
25 µs would leave about 11 for TLS, the edge's logic and five replicas; and 660,000 writes/s would leave the generator no more than its floor.

## What was tried

The settings are environment variables in `7d5699d`, `d15b8a6` and `05e85f1`. Each row adds to the one above. *Shared*, with the generator held to 12 processors.

| | W1, server µs | W3, server µs | kept |
|---|---|---|---|
| nothing | 46.5, 45.7, 44.6 | 63, 70, 68, 70 | |
| A replica's event sends its own small messages; the edge's socket calls bypass Go's scheduler | 38.7, 41.1, 39.3 | 65, 66, 65, 64 | yes |
| A busy backup applies once a tick | 44.7, 39.0, 38.6 | 58, 61, 64, 62 | yes |
| Relays are held for a tick, so that two backups sync less often | 40.9, 40.4, 36.5 | | no |
| The edge sends its batches without a hand-off | 41.0, 41.7, 40.9 | 60, 61, 60, 61 | no |

In W1 every row also prefetched at the edge, and in W3 the last two did.

- **Applying once a tick** cut a backup's jobs from 650 to 200 a second. The price is that a consumer at the tail of a busy backup may see a record 5 ms later.
- **Held relays** gained less than the noise, and would add up to 5 ms whenever one of the two direct backups paused.
- **The edge's own sending** took 0.4 ms off the first stage and put 0.3 on the second, with 60% more batches.
- **Prefetching a ready stream's memory**, TLS's included: 48.3, 48.1 µs against 47.3, 49.1. Prefetching a session's ring of replies (in `534909e`) did nothing
  either: applying took 0.57, 0.51, 0.58 s against 0.56, 0.56, 0.57.
- **Fewer, larger entries** (two in flight, or one every 2 ms): 47.8, 46.1 µs against 47.8, 45.5. Three times the poller's rest, with helpers for 64 or 128 streams: 44.9-47.5.
- **Reno in place of BBR** between servers, in case pacing held entries back: 235, 230 thousand writes/s against 227, 238.
- **A few loops that read all of a process's clients** took the generator from 49, 48 µs to 40, 38. But a real gateway has one client, and one
  slow callback would stall the others. Most of that gain is had without it: see below.

An edge [rests between small batches](../internal/edge/uplink/batch.go) when the primary is slow. At first that caught busy edges too: W1 with the generator on 12
processors made 231, 233, 235 thousand writes/s with it and 288, 281, 294 without. Now an edge that fills a batch quickly never rests.

## The result

On a machine with nothing else to do, `6189be7` against `05e3571`, with `-window 3s -server-env GOMAXPROCS=16` and one generator for both.
Every run stored as many records as were acknowledged.

| | before | after |
|---|---|---|
| W1, server µs a write | 48.3, 42.9, 43.0 | 43.0, 42.0, 40.2 |
| W1, thousand writes/s | 222, 250, 253 | 224, 238, 262 |
| the same with the generator on 12 processors | 240, 248, 288 | 244, 253, 287 |
| W3, server µs a write | 57.7, 58.6, 57.7 | 55.0, 54.2, 52.4 |
| W3, p99 ms | 25.9, 10.7, 9.5 | 10.3, 9.6, 8.6 |
| W3, p99.9 ms | 46.2, 13.7, 16.7 | 14.1, 17.1, 11.4 |
| W2, thousand writes/s | 1,018, 1,240, 1,249 | 1,165, 1,265, 1,271 |
| W2, p99 ms | 59.6, 48.2, 51.5 | 54.5, 46.7, 43.0 |

The first run before waited longest for its host's processors. An earlier sitting, with `534909e`, gave W1 42.2, 39.5, 40.9 µs against 48.3, 44.6, 43.8;
W3 a p99 of 9.4, 8.7, 9.1 ms against 18.9, 11.3, 9.4; and W2 41.3, 45.3, 46.0 ms against 48.9, 50.9, 47.0. So the servers take about 7% less
processor time and the tails are a little shorter. W1's rate has not moved beyond the noise, and both aims are missed.

The generator's 44 µs are not a gateway's. A fifth is Go's scheduler: each poll of the network finds dozens of connections, and wakes a thread for each idle
processor. With `GOMAXPROCS=12` it takes 34 µs, and leaves the servers more room. About 17 are system calls, and the rest is flat: a cache miss for
each of a connection's objects.

## Wrong guesses

- That the disk was the limit, because it is a third of the round trip and 86% busy. Without it the rate was the same.
- That the second goroutine in `Publish` was the client's cost. Writing from the callback, with none, took 45 µs against 48 (one run, *shared*).
- That the replicas' 18 µs came from small entries. Their profile is flat: about 30% switching threads, 25% sockets and TLS, 17% applying, 12% the disk's calls and 8% allocating.

## With datagrams

Sealed datagrams were expected to lift W1, since no write needs a TLS record any more. They made it 8% slower at first ([figures](against-peers.md#datagrams-by-default)).
`perf record -g` of all the processes, at 237,000 writes/s (*shared*), gave:

| µs a write | |
|---|---|
| the edge's `sendmmsg`, which on loopback also delivers the reply and wakes its reader | 7.9 |
| the edge's `recvmmsg` | 1.3 |
| the client's `sendto`, `recvfrom` and epoll | 11.6 |
| five replicas: links, syncs and applying | 13 |
| the servers' Go schedulers | 5.8 |
| the rest of the edge: tickets, ciphers, its core, its link | 13 |
| the rest of the client, and the generator | 17 |
| **all** | **70** |

**The roofline.** The machine gives about 22 cores. Twice dragonboat is about 700,000 writes/s, which leaves 31 µs a write, and the socket calls take 21 of them. With
replicas at their cost in W2, about 5, all of the edge's and the client's logic would have to fit in 5. Likewise 20 µs for the servers would leave the edge and five replicas
11 beside its socket calls. Neither is in reach while each gateway has its own socket, on the same machine.

What was tried, on a quiet machine, in windows of 2 s for W1 and 4 s for W3. A cell is one run, and a column's runs followed each other. A blank one was spoilt by a busy host. The settings were changes of a line or two.

| W1, thousand writes/s | | | kept |
|---|---|---|---|
| one epoll set in the client | | 239 | |
| [four](client-throughput.md#thousands-of-sockets-in-one-process) | | 293 | yes |
| that, and windows fixed at 8 MiB, as in all the rows below | | 290 | |
| scheduler slices of 100 µs for the servers (`sched_setattr`), so that they preempt | 263 | 292 | no |
| 4 processors for each replica | 275 | 292 | |
| and 6 for each edge | 288 | 312 | yes, as 6 each, where nodes share a machine |
| the edge never rests to gather datagrams | 281 | 292 | |
| one small or two large entries in flight, in place of two or eight | 264 | 281 | no |

| W3: p50; p99 from 3 s on, ms | | | kept |
|---|---|---|---|
| as it was | 4.0; 7.8 | 3.7; 7.8 | |
| `GOGC=400` | 4.0; 7.8 | 3.8; 7.1 | |
| 4 processors for each replica and 6 for each edge | 3.9; 7.1 | 3.3; 7.2 | yes |
| both, and six small entries in flight | 3.7; 6.5 | 3.2; 5.8 | the first two: a small heap that fills fast is collected once a second |
| both, and no gathering at this rate | 3.3; 6.0 | 2.8; 5.2 | 150 µs in place of 400 |
| both, and slices of 100 µs | 3.6; 6.6 | 3.1; 5.7 | no |

More entries in flight were left out, because [many edges already load the primary with packets](separate-machines.md#small-batches).

- **The windows that keep backlogs out of the pipeline held back ordinary traffic.** A window faded until it hugged its traffic, and dipped to a quarter every hundred rounds, so each burst waited
  for it to grow. With windows fixed at 8 MiB, W2 made 1,120 and 1,106 thousand writes/s against 1,001 and 1,045, and W3's p99 was 6.4 ms against 8.7. A window now fades only to what its measured rate passes
  in the time allowed, and skips the dip while a whole trip takes less than its slack.
- **The edge's lock was held for 3.6 µs a write**, mostly in cache misses. Loading a batch's records first, in loops whose misses overlap, made that 2.4 (*shared*).
- **Three quarters of an edge's garbage in W3 is expanded ciphers**, since its 5,000 gateways overflow the cache of 4,096. A larger cache would help only fleets of about this size, and Go's AES cannot
  expand a key without allocating. ChaCha20-Poly1305 needs no expansion, and was not tried.
- **W3's first second stalled**, at times for 0.8 s. A quarter of the generator's time there went to growing 40,000 stacks to 8 KiB, for one array in the client. A lone write now needs 4.
- **A wait that ignores its context** would save a client at most 0.5 µs of 10 in W2 (*shared*), so `Publish` keeps its `select`.
