# Keeping a consumer's pipe full

## The problem

On separate machines (2 ms round trip, about 100 MB/s a stream) one consumer got 22 MB/s under load, while
150,000 writes/s make 45 MB/s. It fell behind for ever, pinned the log, and the disk filled until writes were
refused. Loopback had hidden this.

A read starts where the last one ended, and was stored and forwarded: the replica's disk, the hop to the edge and
the hop to the consumer took turns, each idle for two thirds of the time or more, with two round trips on top.

## Options

1. **One read at a time.**
2. **Guessed reads** on four more connections, each starting a little before where the one in front should end
   (in `1fb6d32`; see [client-throughput.md](client-throughput.md)). It needs no change to the protocol.
3. **`Follow`**: the edge pushes answer after answer, held back by TCP. The head of an answer says where the next
   read starts, so the edge sends that read while the answer's body is still arriving. The replica is unchanged and
   still has one read to a link.

Not built: the replica pushing too. It would need its own flow control, and the head of an answer already hides the
round trip as long as one answer takes longer than that to send, which is why answers grow to 3 MiB.

`go run ./bench/edgeload -binary B -edges 2 -connections 500 -depth 16 -rate R -consume -rtt T -warmup 2500ms -duration 1500ms`
puts a delay and a cap of 100 MB/s on each connection of both hops. Thousands of 256-byte records/s, three
alternating runs on a busy shared machine; about 330 would fill one capped connection:

| round trip, writes/s | one at a time | guessed | **`Follow`** |
|---|---|---|---|
| 2 ms, 100,000 | 80, 94, 96 | 237, 259, 269 | **271, 287, 283** |
| 20 ms, 100,000 | 40, 44, 42 | 129, 139, 146 | **231, 263, 267** |
| loopback with no cap, 300,000 | 260, 454, 504 | 696, 682, 1,147 | **723, 1,146, 1,256** |

The runs are short, so connecting is part of each figure. The last row moves with the machine's load, and does not
separate the second and third options.

`Follow` does as well on one connection as guessing did on five, and nearly twice as well at a distance. It sends
nothing twice, and does not depend on records being of even size. What it gives up is going beyond one connection's
bandwidth: for that, split the prefix among consumers.

Each pushed answer carries the next id. The client's transport may lose or reorder frames, and without that a lost
answer would silently skip its records.

## Reading what has been acknowledged

The HTTPS read promised every write acknowledged before the call, and at first relied on asking the primary for at
least the commit number that this edge had seen. The promise checker broke that twice: a named backup missed writes
acknowledged through another edge (3 of 918 reads), and a paused primary and edge, resumed together, answered from
before they were deposed (1 of 758). No replica's own word is enough. The read now waits for a no-op that it sends
through the log, at the price of one commit and of needing a quorum. With the same pauses, 1,474 of 1,474 checks held.
