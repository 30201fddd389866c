# What a node holds in overload

## The problem

A replica should take at most 1 GiB at the default cap, and an edge 40 KiB a connection. In overloaded drills of 300,000
gateways, replicas reached 1,287 MiB and edges 45 KiB, though every queue had a limit. Those runs took a whole machine for
five minutes each, and had no heap profile.

Unless said otherwise, figures are from a 32-core virtual machine that was shared (load average 25 to 50), with the variants
taken in turn.

## A cheaper way there

A primary cannot tell 300,000 gateways from 24 links that each keep an edge's window full. `bench/peers` plays those links:

    peers churn -links 24 -in-flight 40 -writes 2 -payload 256 -topics 1000 -credentials 300000 -registrations 1200000

That reached 1.2 GiB in 20 s. The profile had 473 MiB live, of which the table and receipts were 141.

1. **206 MiB were copies of batches, most of them waiting to be refused.** A batch that finds the log's queue full is answered from
   applied state, so that a repeat still gets its reply. The limit was for each edge, and larger than an edge's window, so the primary
   held a copy of every window. The answers are made on the lane that applies entries, and ten refusals were made for each visit served.
2. **The rest was garbage.** Go lets the heap double between collections, so the table and each full queue cost twice their size.

## Options

| | peak MiB | thousand visits/s | refusals a visit | peak with 1,048,576 receipts, MiB |
|---|---|---|---|---|
| before (`a222877`) | 1,231, 1,239, 1,226 | 68, 69, 64 | about 10 | |
| a link is left unread while 256 KiB of it waits to be refused (`5e5f1aa`) | 660, 642, 652 | 343, 314, 276 | 0.7-0.8 | 1,052, 1,068, 1,064 |
| that, with `GOMEMLIMIT=900MiB` | 656, 638, 653 | 311, 291, 297 | 0.7-0.8 | |
| that, with `GOGC=25` | 441, 426, 428 | 344, 297, 280 | 0.7-0.8 | |
| **that, with at most 128 MiB of garbage** (`2b5f196`) | 472, 462, 475 | 352, 307, 334 | 0.7-0.8 | 668, 682, 679 |

The last column has `-credentials 3000000 -registrations 3000000`. These links never pause when refused, as gateways do, so the
fivefold gain in visits is an upper bound.

An unread link costs nothing: the edge keeps every batch until it is answered anyway. Dropping the batch instead would lose the
replies to repeats, and one limit for all edges would let a busy edge use up a quiet one's share.

That alone still passes 1 GiB once the receipts are full, so the collector needed a rule too. A fixed memory limit is wrong for any
other cap, and makes the collector spin when the state outgrows it. `GOGC=25` is as good here, but it would make the usual 70 MiB heap
collect four times as often. A fixed allowance leaves such a heap alone. It is cheap on a large one, since the tables hold no pointers.

## The edge

One edge, pinned to a core, took 16,000 gateways that connected in 8 s and offered 16,000 writes/s. In one run of it, 243 MiB were live:
about 10 KiB of TLS state a connection, and some 45 MiB of requests that waited. We had suspected the 8,192 handshakes that may be
under way. Their stacks were 35 MiB at most, and were gone before the peak. The peak was the same doubling.

| | peak KiB a connection | edge's CPU, s |
|---|---|---|
| before | 38.5, 33.2, 42.9, 38.7 | 33, 29, 32, 43 |
| at most 128 MiB of garbage | 29.9, 32.6, 33.0, 33.7 | 32, 36, 44, 37 |

An edge's heap is full of pointers, so the extra collections cannot be free. These runs vary too much to say what they cost. An edge with
under about 10,000 connections does not reach the allowance.

## Past saturation, with real clients

`peers run -peer harrowgate -workload W -window 5s`, on a machine that ran nothing else. `overload` has 256,000 writes in flight, eight times W2's.

| | thousand writes/s | p99, ms | largest process, MiB | told to retry, thousands |
|---|---|---|---|---|
| `W2`, `7877342` | 1,069, 1,316, 1,043 | 50, 40, 50 | 153, 152, 152 | 0 |
| `overload`, `a222877` | 179, 954, 940 | 1,267, 865, 860 | 262, 382, 387 | 0 |
| `overload`, `7877342` | 752, 932, 845 | 924, 868, 874 | 358, 357, 371 | 0 |
| `W2 -payload 1024`, `7877342` | 424, 446, 395 | 102, 113, 116 | 204, 207, 210 | 0 |
| `overload -payload 1024`, `a222877` | 230, 334, 248 | 3,211, 1,624, 2,021 | 857, 872, 910 | 44, 61, 85 |
| `overload -payload 1024`, `7877342` | 283, 304, 265 | 1,767, 1,651, 1,907 | 646, 644, 646 | 52, 76, 96 |

We had taken `overload` to show refusals. At 256 bytes it has none, because everything in flight fits the queues of two edges.

In these 5 s windows throughput falls to 67-81% of W2's, and acknowledgements paused for 0.2-0.5 s in each run (0.9 s in the slowest).
Records equalled acknowledgements in every run but the first `a222877` one with 1,024 bytes, whose drain ended with
19,840 writes stored and unanswered.

## Where that throughput goes

We suspected checkpoints, huge entries and the generator's collector. To find out, the generator was patched to print its
acknowledgements by the second, each gap, and the longest time that a goroutine waited to run, and to write with `PublishAsync`
callbacks in place of a goroutine for each write. That patch was not kept. The servers are `9e76a98`, on the shared machine (load
average 20 to 50, these runs included). The cluster's count of writes equalled the acknowledgements in every run.

**The window mostly measured the start.** The generator's 256,000 goroutines bring it to 2.7 GiB, and as they start nothing is
acknowledged for 0.7-0.9 s. One run's six seconds had 128, 572, 1,427, 1,570, 1,652 and 1,641 thousand writes, and only the first is
warm-up. With 1,024 bytes the climb takes about four seconds, and includes a collection of 0.55 s in the generator. Callbacks remove
the opening gap but not that climb, whose remainder was not traced.

| 32 cores | W2, thousand writes/s | `overload` | its longest gap after the warm-up, ms | its duplicates in the log |
|---|---|---|---|---|
| 256 bytes, `-window 5s` | 1,293, 1,420, 1,389 | 1,373, 1,288, 1,438 | 24, 26, 21 | 9-10% |
| 1,024 bytes, `-window 5s` | 502, 513, 509 | 352, 359, 423 | 39, 34, 30 | 21-24% |
| 1,024 bytes, `-window 20s` | 530, 515, 527 | 450, 355, 489 | 40, 54, 33 | 5% |

The duplicates are about as many in 20 s as in 5, so they too belong to the start. At 256 bytes nothing is lost here. The earlier
pauses did not recur; they fit an opening gap that outlasts the warm-up, but that machine was not traced.

**With few cores, the long gaps and the reconnections are the generator's.** One run each:

| cores, connections, window | generator | thousand writes/s | longest gap, ms | reconnections | a goroutine's longest wait to run, s |
|---|---|---|---|---|---|
| 2, 4,000, 120 s | goroutines | 94 | 1,000 | 0 | 3.8 |
| | callbacks | 120 | 60 | 0 | 1.6 |
| | goroutines, on 4 other cores | 253 | 161 | 0 | 0.5 |
| 4, 16,000, 60 s | goroutines | 190 | 1,174 | 15 | 5.4 |
| | callbacks | 375 | 76 | 0 | 0.8 |

Every gap over 150 ms came in the first three seconds. A client hangs up after 5 s of silence, and a reader that waits 5.4 s to run
hears nothing: in that run the edges had the answer to every request within 512 ms of reading it. The hundreds of reconnections in
the [five-minute runs](timeouts-under-starvation.md#later-runs) did not recur in these shorter ones.

**With 1,024 bytes, the edge has a cost of its own.** In one pair of 15 s profiles at the same rate, replicas took the same CPU in
both workloads, and an edge twice as much in `overload` (49 s against 25). Of that, 17 s was its collector, and 82% of what it
allocated came from `intake.feed`. Sixteen such writes make a frame just longer than a TLS record, and a frame that spans records is
copied twice. W2 does that too, but has an eighth of the connections to mark. Refused frames are also decrypted and verified first.

| `overload -payload 1024 -window 10s` | thousand writes/s | servers' CPU s a million | p99, ms | largest process, MiB |
|---|---|---|---|---|
| **records are fed one at a time** | 310, 539, 533 | 37, 29, 29 | 5,923, 1,316, 1,314 | 616, 623, 674 |
| a read's records are fed together (`218d650`) | 515, 561, 609 | 25, 23, 22 | 1,742, 1,616, 1,457 | 551, 564, 569 |

Other work had eight of the cores for part of the first run. The second variant saves a fifth of the CPU, but the rates overlap, and
p99 was worse in two pairs. It was removed because it changes how every request is read, and has been measured neither below
saturation nor on separate machines. It is the first thing to try for large requests.
