# The client's cost: sending, and catching up

The figures come from `go test ./client -run xx -bench .` against five replica and two edge processes on
one 32-core machine. **The machine was shared and overloaded** (load average 55 to 130), so the rates are
far below what it can do. The variants were run alternately; compare them with each other.

## No goroutine for the logic

A drill holds 300,000 clients. The core sits behind a mutex, and whoever brings news (a caller, the reader,
the timer) does the work, handing it to a fresh goroutine only if it could block. An idle client on TLS has one
goroutine and takes 17 to 19 KB, its credential included. The transport pushes frames to the client
for the same reason: a link emulator that had to be pulled from would need a second goroutine.

## Sixteen callers, one system call

The guess was that callers would share frames by themselves, by queueing while one of them is in `write`.
They do not. An answer wakes them all onto one run queue, so each runs alone, finds the connection free, and
makes its own system call.

2,000 clients with 16 blocking callers each, three runs:

| | writes a frame | client CPU a write, µs | thousand writes/s |
|---|---|---|---|
| send at once | 1.0, 1.1, 1.1 | 21.9, 19.8, 22.9 | 155, 261, 314 |
| the first caller yields, then sends (commit e7c83fa) | 5.8, 5.3, 5.6 | 12.0, 12.9, 13.0 | 273, 363, 311 |
| **send when the last woken caller has resumed** | 11.4, 11.4, 12.8 | 9.9, 10.2, 8.8 | 378, 392, 658 |

Yielding lets the group split whenever another core takes some of the callers. Counting them does not
depend on the scheduler, uses no timer, and leaves a lone caller to send for itself with no hand-off. With
one caller a client, the cost is mostly the kernel's and the scheduler's: 38 to 45 µs a write under this load.

## Thousands of sockets in one process

Sealed datagrams took a write's cost in the client from 43 to 30 µs, and W1 became no faster. One goroutine learnt of every socket's answer from one
epoll set, at about 3 µs each. With 2,000 clients and one write in flight on each, over three sittings on quiet machines, of which only 239 and 293 were side by side:

| epoll sets | thousand writes/s | client CPU a write, µs |
|---|---|---|
| 1 | 226, 240, 241, 239 | 30, 29, 30, 27 |
| **4**, one for every eight processors | 293, 272, 283, 294 | 32, 36, 35, 33 |

More sets cost more, since each wakes threads for smaller batches. Each answer still gets a goroutine of its own. Serving it on the set's would save making one, but a slow
callback would then stall other clients, and the client's memory would move between processors twice for each write.

Of the 30 µs, the kernel takes 12: `sendto` 6.7, `recvfrom` 2.8 and epoll 2.1. The rest has no peak. It is a cache miss at each of a client's objects, and Go's scheduler.
One socket for all of a process's clients would halve the kernel's part. A gateway has one client, so that would only flatter the benchmark.

## A consumer that is far behind

A read starts where the last one ended, so one read at a time leaves the replica, the edge and the consumer
each idle while the others work. Fetching in the background hides only the application's share.

| reads ahead | thousand 256-byte records/s | client CPU a record, ns |
|---|---|---|
| none | 305, 330, 299 | 685, 694, 747 |
| 2 | 451, 433, 468 | 768, 790, 791 |
| **4** | 705, 630, 606 | 763, 802, 771 |

Each read ahead starts fifteen sixteenths of the last read's span after the one before it, on a connection
of its own, and so usually at another backup. Overlaps are dropped and a gap is filled by an ordinary read,
so a wrong guess costs time and never a record. An upper bound in `Read` would avoid the overlap, which
costs about a tenth more CPU; it was not worth a field that every client must understand.

These guessed reads lost to `Follow` and were removed: see [consumer-catch-up.md](consumer-catch-up.md).

## One credential is slow, by design

A credential has 16 writes in flight, so `publish` sends 16 lines for each commit. A larger window would grow every
session's state. [other-ways-in.md](other-ways-in.md#publish) has the figures and the options.
