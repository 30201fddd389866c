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
   read starts, so the edge sends that read while the answer's body is still arriving. The replica
   still has one read to a link.

Not built: the replica pushing too. It would need its own flow control, and the head of an answer already hides the
round trip as long as one answer takes longer than that to send, which is why answers grow to 3 MiB.

`go run ./bench/edgeload -binary B -edges 2 -connections 500 -depth 16 -rate R -consume -rtt T -warmup 2500ms -duration 1500ms`
(present at `0f406fd`, removed in `e844eec`) puts a delay and a cap of 100 MB/s on each connection of both hops. Thousands of 256-byte records/s, three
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

## From one million records a second to two

On one machine `Follow` gave 1.1 million records/s beside 150,000 writes/s. We blamed direct I/O and the single
connection. Profiles of all three processes showed neither: the disk gave 1.2-1.5 GB/s, and 2 million records are 0.65.
What mattered was how long the busiest *goroutine* spends on a record. Copying, encrypting and crossing the kernel cost
0.1-0.2 µs each, and the edge did four of those in turn. For 2 million a second every stage has to stay well under 0.5.

| stage | µs a record, before | after | change |
|---|---|---|---|
| replica reads the log | 0.18, and 0.25 waiting | the same, on two goroutines | The index says where a chunk ends, so the next is begun without waiting for it. |
| replica finds the records | 0.43 | 0.33 | One walk of an entry instead of two, after loading its cache lines in a plain loop. No copy of a large answer. |
| replica sends | 0.37 | 0.41, on two or three links | Consecutive reads use different links. |
| edge receives and sends | 0.60 | three stages of 0.3 or less | Receiving, encrypting and the system call each have a goroutine. |
| client receives | 0.37-0.42 | 0.30-0.34 | It reads 128 KiB at a time, once frames are that large. |

Each step only uncovered the next stage. Millions of records/s with no writers, six reads of 1.5 million records each, on
a shared machine whose load moved the figures by a tenth:

| step | lowest, highest |
|---|---|
| before | 1.27, 1.51 |
| the edge delivers on a second goroutine; two chunks at once | 1.27, 1.65 |
| a link for each read; no copy | 1.95, 2.21 |
| *instead of the next row:* the edge gathers 128 KiB for each system call; the client reads ahead | 1.85, 2.12 |
| the edge's system calls on their own goroutine; the client reads ahead | 2.06, 2.28 |
| one walk | 2.13, 2.40 |

Gathering gained nothing and was not committed: on loopback the kernel's cost goes with bytes, not calls.

A trace of each read then showed stalls of 10-20 ms wherever `sync.Pool` gave out a new buffer, which it did for about one
read in five. It keeps a buffer for each processor, and here one goroutine takes them and another returns them. The
first touch of 3 MiB is that slow in this virtual machine. They now come from one list (`internal/base/spare`).

That made no difference to the rate that the next table can show. It stays because `consume` of a million records peaks
at 47, 46 and 51 MiB instead of 64, 54 and 61.

`peers run -peer harrowgate -workload catch-up -window 8s` on a quiet 32-core machine, old and new alternately, in three
sittings (the last with `-window 7s`, and the new client for both). The catch-up takes half a second, and "after" is the six seconds around it.

| commit | million records/s | the same with no writers | writers' p99 before, ms | after | during the catch-up alone |
|---|---|---|---|---|---|
| `6189be7` | 0.78, 1.19, 1.11 | 1.09, 1.56, 1.38 | 27.7, 9.5, 8.7 | 15.7, 10.5, 9.7 | |
| `f3bf66f` | 1.98, 1.92, 1.93 | 1.38, 2.51, 2.61 | 13.8, 10.3, 9.4 | 12.0, 11.1, 11.0 | |
| `6189be7` | 0.83, 1.06, 1.23 | 1.11, 1.42, 1.59 | 18.3, 9.7, 10.0 | 13.5, 10.8, 9.4 | |
| `c300b26` | 1.62, 1.88, 1.84 | 2.44, 2.45, 2.48 | 11.6, 8.3, 8.8 | 19.2, 12.7, 10.7 | 22.3, 19.0, 14.0 |
| `6189be7` | 0.76, 1.18, 1.18 | 1.03, 1.43, 1.60 | 31.6, 11.0, 8.8 | 18.3, 11.5, 10.0 | 23.8, 13.0, 12.5 |
| `8ab6191` | 1.31, 1.47, 1.97 | 2.19, 2.35, 2.34 | 17.3, 23.8, 9.8 | 22.4, 20.1, 10.0 | 28.2, 21.5, 12.3 |

In the last sitting the machine waited long for its host's processors in the first old run and the first two new ones.

**Both targets are missed beside writers.** The rate never reached 2 million. Writers' p99 rose by 25-130% while the
catch-up ran, in five runs of six; the old build's rose by 18% and 42% in its two calm runs, which the p99 over six seconds
had hidden. Here the consumer shares its process with the load, its cores with everything, and 0.6 GB/s of reads with five
logs on one disk. Which of these the writers feel was not traced. In the trace above, reads often waited 5-12 ms for a
chunk of log, so the disk is the next thing to look at.

Striping one consumer over several connections [came later](read-side.md#one-reader-that-is-far-behind), with an upper bound in a new frame. It is the only way past one
stream's bandwidth on a real network.

## Reading what has been acknowledged

The HTTPS read promised every write acknowledged before the call, and at first relied on asking the primary for at
least the commit number that this edge had seen. The promise checker broke that twice: a named backup missed writes
acknowledged through another edge (3 of 918 reads), and a paused primary and edge, resumed together, answered from
before they were deposed (1 of 758). No replica's own word is enough. The read now waits for a no-op that it sends
through the log, at the price of one commit and of needing a quorum. With the same pauses, 1,474 of 1,474 checks held.
