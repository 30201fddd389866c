# How an edge handles its connections

## The problem

An edge does one read and one write on some connection for every request, so it is the largest user of CPU in a
cluster. The aim was 15 µs a write with 2,000 connections and one write in flight on each, and 40 KiB a connection.

The first version (`5552c5c`) had a goroutine reading each connection and 16 that wrote answers. On a shared machine it
took 47-52 µs a write under full load, and 91-95 µs at 19,000 writes/s. That a lighter load cost more was the clue:
the time went to waking threads, which is dear in a VM. The edge's own logic was about 2 µs.

## Options

1. **A goroutine for each connection.** It remains as the build for systems without epoll.
2. **Fixed event loops** (`e44e978`): one for each four processors, each with its own epoll set, reading and writing its
   own connections, and resting up to 250 µs between turns.
3. **One poller with helpers.** One goroutine waits on one edge-triggered epoll set, and rests until about 32
   connections should have input. It starts a goroutine for each further 32 that are ready. Whoever receives answers
   writes them, or starts a goroutine for each 24.

The last two keep `crypto/tls`: the socket under it reports a temporary error when the bytes of this turn run out.
They take the descriptor away from Go's own poller, which would otherwise wake a thread for each packet as well.

`go run ./bench/edgeload -binary B FLAGS` (present at `0f406fd`, removed in `e844eec`) at `3044cee` on a quiet 32-core VM, which also ran the five replicas and the
load. Payloads have 256 bytes, one to a frame. In open loops the busiest gateway writes 19 times as much as the
quietest. Ranges of three alternating runs:

| load | | goroutines | fixed loops | **one poller** |
|---|---|---|---|---|
| 1 in flight: `-edges 2` | edge µs a write | 45.9-49.5 | 26.6-27.6 | 28.0-28.6 |
| | thousand writes/s | 190-214 | 230-246 | 236-248 |
| 16 in flight: `-edges 2 -depth 16` | edge µs a write | 11.0-11.5 | 4.3-4.5 | 4.0-4.4 |
| | thousand writes/s | 715-742 | 1,113-1,250 | 1,169-1,185 |
| | p99, ms | 63-69 | 42-45 | 41-43 |
| `-edges 2 -connections 10000 -rate 150000 -depth 8` | edge µs a write | 61.7-63.4 | 37.4-37.8 | 30.9-33.1 |
| | p99, ms | 65-130 | 11.2-13.8 | 11.9-13.3 |
| `-connections 19000 -rate 19000 -depth 8` | edge µs a write | 118-136 | 99-101 | 38-40 |
| | replicas' µs a write | 212-213 | 218-228 | 131-136 |
| | p99, ms | 6.0-8.3 | 3.9-4.5 | 6.3-6.5 |
| | peak KiB a connection | 24.6-24.9 | 18.0-18.7 | 18.1-19.5 |

The last load is what one of many edges sees from a large fleet, and it decided the matter: one poller costs the edge
60% less than fixed loops, and the replicas 40% less because its batches are larger. It pays with 2 ms at p99, beside
links of 40 ms or more. At full load the two are level. The goroutines' figure with 16 in flight is hurt by their
1 KiB read buffers; larger ones would be paid for on every connection.

The rest is bounded by half a microsecond for each open connection, so a lone client never meets it: 853-901 writes/s,
at a median of 1.1 ms.

## What is left, and the missed aim

28 µs is not 15. In `perf`, 59% of it is in the kernel, and 42% in `write` alone, which on loopback also runs the
receiver's side of TCP and wakes it. The kernel's share alone is over the aim. The rest is flat: the first
touch of each of a connection's objects, in turn. Fewer system calls (`io_uring`) do not shorten TCP's path, and
[gained nothing](write-path.md#the-floor). What does help is several writes in a frame or a packet: 4 µs each.

HTTPS takes 114-125 µs a write, mostly in `net/http` and the scheduler: 89,000-96,000 writes/s on two edges with
`-https -connections 500`, at a p99 of 14-15 ms. A full handshake takes about 1 ms of CPU on a busy machine.

## Wrong guesses

- That fixed loops would win by keeping a connection on one processor. They gained 5% at best. Confining everything to
  two processors still left 23 µs a write, so traffic between processors is not the main cost.
- That a handshake which has waited 250 ms for its peer is stalled. In a storm on slower links every handshake was evicted
  after the edge had done its part, and the storm never ended: 2.3 million failed dials for 330,000 connections. Only the
  wait for the hello is that short now.
- That one lock around the core would be the limit. Taken once for up to 64 requests, it is about 1% of the profile. The
  link's reader was a third of the profile with 16 in flight, because it also wrote answers; it now hands them off.

## The rules as built

### Handshakes

An edge must choose among hellos before it knows whose they are. So it counts each device's dials of the last five to ten minutes, by the
[label in its hello](../docs/reference/protocol.md#labelling-a-hello) or else by its address. Devices with no earlier dial wait in the first line, those with one in the second,
those with two or three in the third, and so on. The first line that has waiters gets half the turns, the next a quarter, and so on. Nobody waits while there is a turn to spare.

A line is served in order until its oldest has waited 1 s. Then three turns in four go to the newest, since the others are about to try another edge.
A labelled hello that is not in the first line is turned away after 1 s, and its client then dials no edge for 5 to 10 s.

An edge whose datagram sockets have overflowed in the last 2 s turns away, before any cryptography, a hello that says it comes only because datagrams go unanswered.
The edge is itself the likely cause of that silence. Only Linux reports such drops.

### Refused connections

A connection counts against its credential from the end of its handshake. One that is refused (revoked, or of the wrong role)
is told why, and closed within 1 s, or 5 s over HTTPS.
