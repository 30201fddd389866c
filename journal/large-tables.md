# Tables for ten million gateways

## The problem

A replica should hold 10,000,000 gateways in 6 GiB, with no pause over 50 ms. Each has a receipt, a voucher, a topic, a last tag, a hold on its commands and a position on them, and a tenth have a second topic.
`BenchmarkState` in `internal/lab/largefleet` builds that state through the log. At `8b1d3d00`, a tenth of the fleet already took 1,690 MiB, and 11.5 s to load.

- A position and a hold took about 800 bytes, in seven Go maps and with pointers. Each checkpoint sorted all positions by name.
- An LRU's links were one slice, which was copied when it grew and at every snapshot. The 64 shards of an index all doubled within a few entries.
- Loading entered each topic into the ledger from the root, and the sweep climbed the ledger for one topic at a time. Both are chains of cache misses.

Unless they say otherwise, the figures are single runs on four cores of a shared AMD EPYC, with a load average of 25 to 60. There even an idle loop is held up for 30 to 40 ms now and then, so only sizes are exact.

## Steps

With 1,000,000 gateways:

| after | loaded, MiB | peak | checkpoint, MiB | write, s | load, s | µs to make a position |
|---|---|---|---|---|---|---|
| `8b1d3d00` | 1,253 | 1,690 | 291 | 3.1 | 11.5 | 8.1 |
| `e328fd7a`: pages, views by element, staggered shards, numbers as differences | 1,188 | 1,735 | 272 | 4.0 | 10.8 | 7.9 |
| `2a039b1e`: packed positions and holds, strands, the ledger built at once | 514 | 649 | 150 | 0.43 | 0.53 | 3.6 |

The last row's parts were not measured apart.

**Views.** A snapshot used to copy a page of 32 elements at its first change, and random writes soon touch every page. Now the view reads the live pages, under a lock for each page, and gets a copy
only of an element that changes before it has been read. That also removed the LRU's step from link to cell, and 12 bytes an element. The price is that applying can wait for a reader that is descheduled inside a page.

**Strands.** The checkpoint is divided by table, and not by credential: the order of receipts is global, and a table's index is built in one pass anyway. Blocks take turns in a fixed order, so equal states still have equal bytes.
At first all seven strands were written at once. They then took every core, and an entry waited for up to 162 ms. Now two are.

**Positions** are written in the order in which they were made. Their numbers are nearly in that order, so only the reused ones are sorted.

**The ledger** is built by dividing all names on their first differing bit, which gives the same tree as entering them. The sweep changes 64 topics together, and takes them up the tree a level at a time.

| ns a write, 1,000,000 gateways, a fifth listening | 400 GiB budget | 1 GiB |
|---|---|---|
| `8b1d3d00` | 1,425 | 3,793 |
| `4b6cf156`, which also [scouts](parallel-apply.md) | 692 | 957 |

So a small budget still costs something. But the sweep's rules are unchanged, and they allow it about 200,000 topics a second at most, which seemed to be about a tenth of the loop's time at any size. [First releases cost far more](sweep-aside.md).
The second row's benchmark begins with an empty log, so its sweep has nothing to release for the first fifth of the run.

## At full size

| 10,000,000 gateways | loaded, MiB | peak | checkpoint, MiB | write, s | load, s | slowest entry, ms: growing; sweeping; in a checkpoint |
|---|---|---|---|---|---|---|
| all listening, `58174cd1` | 6,355 | **7,069** | 1,447 | 4.3 | 7.0 | 49; 44; **83** |
| a fifth listening, as in the target, just before `4b6cf156` | 5,026 | 5,555 | 1,214 | 3.2 | 4.2 | 43; 33; 42 |

The peaks include about 130 MiB of the benchmark's own, and none of a replica's queues. During a checkpoint a write took 2.8 to 2.9 µs, and on these four cores entries fell behind by up to 468 ms.

On eight cores of a machine that ran only [one other benchmark](quick-restart.md#results), `6d9d05d4` with all listening and a new seed peaked at 7,058 MiB. Its slowest entries took 35, 22 and 36 ms.
But at 200,000 commands a second, entries fell behind by up to 90 ms while it grew, and 419 ms during the checkpoint. When that machine ran nothing else, the state loaded in 4.5, 4.5 and 4.6 s.

## Copies during a checkpoint

The first change to a page during a checkpoint allocated 4 KiB to list its copies. With ten million gateways, nearly every early change met a new page in each of several tables.
A page now needs 512 bytes, and the writer and the apply loop no longer change a cache line that both read. This is `BenchmarkResume -seed 11`, with all listening, alternated on eight quiet cores:

| during the checkpoint | `7484b8f3` | `3878f044` |
|---|---|---|
| entries fell behind by, ms | 26, 24, 21 | 15, 18, 5 |
| µs a write | 2.4, 2.5, 1.8 | 2.0, 2.0, 1.8 |
| peak, MiB | 6,916; 6,905; 6,895 | 6,790; 6,786; 6,798 |

So a state that was just loaded never showed the 419 ms. That figure is from `BenchmarkState`, whose heap probably has to fault in new memory for the copies.
It was run again only once each way, on a busy shared machine with a fifth listening: 692 ms before, and 277 after.

Since `ceedeba7` another goroutine touches that memory first. `BenchmarkState -listening 0.2 -writes 1000000 -seed 31` then alternated on eight cores, beside two other benchmarks on other cores:

| during the checkpoint | `bfc9fe8c` | `6af81cfa` |
|---|---|---|
| entries fell behind by, ms | 28, 34, 26 | 26, 30, 19 |
| µs a write | 2.10, 1.85, 2.09 | 1.76, 1.77, 1.74 |
| µs a write just before it | 1.00, 0.91, 1.18 | 0.82, 0.96, 0.88 |
| peak, MiB | 5,632; 5,624; 5,652 | 5,658; 5,668; 5,665 |

Both builds meet the target of 50 ms there, so the 277 ms were most likely the busy machine's. Writes were quicker outside the checkpoint too, so these runs do not show what the change gains by itself. The case in which all gateways listen was not run again.

## What was not built

With every gateway listening, 6 GiB needs about 90 bytes less for each. No one of these gives that, and each makes a common path slower or ties two tables together:

| idea | bytes saved (estimated) |
|---|---|
| Keep extents only in the ledger's larger forks | 42 |
| Let a position share its text with its gateway's hold | 27 |
| Find a gateway's positions through its hold | 15 |

MQTT sessions, and positions with filters, still use pointers and Go maps.

## Wrong guesses

- The first run at full size peaked at 5,688 MiB, and seemed to meet the target. The sweep had not yet released most topics, and so had not entered them in the ledger. The table of steps above has the same flaw in every row. The benchmark now waits for that.
- To have huge pages under the tables, start-up advised 8 GiB of heap by allocating and freeing one buffer. Go clears all of a buffer if any of it has been used before, and that depends on timing.
  Some idle nodes took 8 GB, and a machine ran out of memory. The tables now advise only what they have just been given, which covered 98% of the resident memory.

## The rules as built

### Memory

Memory grows with use, up to the limits, and is given back only by a restart. `harrowgate status` shows the present figures.
A gateway with a receipt, a voucher, a topic, a tag, a hold and a position takes about 650 bytes. So the tables of ten million take about 6 GiB, or 4.7 GiB if only a fifth of them follow commands.
A replica that loads a peer's checkpoint holds its own state too, until it has finished.

    go test ./internal/lab/largefleet -run - -bench State -benchtime 1x -v -gateways 1000000

| each | bytes in memory | bytes in a checkpoint |
|---|---|---|
| session | about 160 | about 70 |
| session with a window above 1, after its second request | 384 more | about 15 a reply |
| remembered credential, with one voucher | 191 | 55 to 115 |
| receipt with several replies | none for writes that came together to one topic; otherwise 87 for each 47 bytes of them, packed | up to 20 a reply |
| credential that has stored a record | 71 | about 25 |
| topic | 70 and its name; 128 more once a record of it has been released | about 40 |
| hold on a followed prefix | 42 and the prefix; 15 more until it has a position | about 15 |
| a gateway's position | 86 and its prefix | about 20 |

These are for names that differ only in a number, and prefixes that contain their gateway's name. A position with an MQTT filter takes a few hundred bytes more.
Whatever changes while a checkpoint is being written is held twice.
