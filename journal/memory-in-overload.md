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

Throughput does not collapse, but it falls to 67-81% of W2's. The servers' CPU for each write rises by a quarter or more. The generator's
256,000 goroutines share their cores, and acknowledgements paused for 0.2-0.5 s in each run (0.9 s in the slowest); how much of that is the generator's was not
separated. Records equalled acknowledgements in every run but the first `a222877` one with 1,024 bytes, whose drain ended with
19,840 writes stored and unanswered.
