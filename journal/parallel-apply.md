# The apply loop with ten million gateways

## The problem

One goroutine applies the log, and a group should carry 900,000 writes/s, each with a registration. That allows 1.1 µs a write. [With a million gateways](apply-loop.md) the time was mostly instructions.
With ten million, 57% of a profile was the prefetching itself.

## The roofline

`BenchmarkMisses` in `internal/lab/largefleet` changes random cache lines, of which it asks for many together. In one run on a shared virtual AMD EPYC, with huge pages in the guest:

| ns a line | 32 together | 256 together |
|---|---|---|
| within 128 MiB | 17 | 8 |
| within 2 GiB | 52 | 52 |

So in a large table a core gets no more from asking for more. The likely cause is the host's page tables, which a core can walk only a few at a time; there were no hardware counters to show it.
By count, a write touched about 18 cold pages, which is 940 ns beside about 450 of instructions. Only fewer pages, or other cores, can help.

## Options

All gave the same digest as applying serially.

| option | what it does |
|---|---|
| Groups of 32 | As before: prefetch for 32 commands, then apply them. |
| A whole entry | The same for all of an entry's 300 commands. |
| By credential | Workers find their credentials' receipts, tags and topics. One goroutine then decides slots, evictions and offsets in order, and the workers record the tags. They spin between entries. |
| Scouting | The decode lane makes the same lookups while earlier entries are applied. The loop checks its hints, and never waits for them. |

`BenchmarkResume -rate 900000 -writes 2000000 -seed 7` ran `d3f9a33e` and `6d9d05d4` in turns, with eight processors of a quiet machine. That seed had not been used in tuning.

| ns a write in the loop, 10,000,000 gateways | usually | while a checkpoint is written |
|---|---|---|
| groups of 32 | 1,362, 1,280, 1,379 | 2,363, 2,539, 2,272 |
| a whole entry | 1,581, 1,558, 1,823 | 3,246, 3,231, 3,167 |
| by credential, on four cores | 1,091, 1,299, 1,211 | 2,185, 3,003, 2,905 |
| **scouting** | 760, 1,090, 854 | 1,983, 2,041, 2,043 |

So the loop alone carries 900,000 writes/s, except for the 3.3 s of each checkpoint, in which it falls 0.6 s behind. A whole group was not measured at that rate.

The same benchmark, on four cores of a shared machine with a load average of 45 to 65, in turns:

| ns a write in the loop, 10,000,000 gateways | |
|---|---|
| groups of 32 | 1,142, 1,517 |
| a whole entry | 1,892, 1,806 |
| by credential, on three cores | 4,818, 2,975 |
| **scouting** | 1,045, 981 |

With 4,000,000, at a moment when its cores were free, applying by credential took 1,260 against 1,631. So it can gain about as much as scouting, but needs cores to spin on, and collapses without them.
Scouting costs the decode lane about 530 ns a write, and only while entries wait. It is kept. The other two are `d3f9a33e`, removed by the next commit.
The benchmark scouts each entry just before it is applied, and not at the same time as the one before.

Receipts could not be changed in parallel. Each write ends another credential's session, moves both in one order of use, and folds what it finds into one digest.

Two smaller changes were not measured by themselves: from format 5 on a tag moves in its order only once in 2^28 commit numbers, which saves three pages, and a hint no longer reads its link.

## Not built

| idea | pages saved | why not |
|---|---|---|
| Give a one-off write no slot while slots turn over within a second | 3, and a third of the instructions | A burst that comes in two datagrams would take two round trips, just at the peak. |
| Keep the order of receipts on another goroutine | 4 | Every entry reads that order, to end protections. |
| Keep each link beside its element | 2 | A snapshot would then save four whole elements for each write. |
