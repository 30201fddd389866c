# Checkpoints of the broker's state

## The problem

The state is 30 MiB for 300,000 gateways and 126 MiB with a million sessions and receipts. Encoding it takes
over 100 ms, and apply must not stop for that. Equal logs must also give equal bytes, whenever each replica
restarted.

All figures are from an AMD EPYC machine that was heavily shared (load average 60 to 200 on 32 cores).

## Capture

Sessions and receipts have since left these pages, and large checkpoints have become rarer: see [the apply loop](apply-loop.md).

Records lie in pages of 32. A snapshot copies the page pointers, and apply copies a page when it first
changes it. Another goroutine encodes the records in order of use, with no indexes or links, so the bytes do
not depend on memory layout and loading needs few checks.

`go test ./internal/replica/broker -run '^$' -bench Checkpoint` applies 150,000 visits a second meanwhile. Three runs
of three checkpoints each:

| sessions, credentials | MiB | capture, ms | longest wait of an entry, ms | write, ms | load, ms |
|---|---|---|---|---|---|
| 60,000, 300,000 | 29 | 0.1 | 4.2, 5.4, 10.5 | 109 to 137 | 184 to 239 |
| 1,040,000, 1,048,576 | 126 | 0.2 to 0.3 | 5.0, 11.9, 21.9 | 131 to 172 | 971 to 1,183 |

Pages of 8, 16 and 32 records could not be told apart by that wait. 32 has the cheapest capture.

**What failed.** The median wait was fine and the worst was not. Printed in order, the worst was always the
first checkpoint: 49, 64 and 356 ms in three runs. Traffic touches nearly every page within a few entries,
and each copy went to memory that the system had yet to map. Later checkpoints reused those pages. Now a spare
page is mapped with each new page, and the first checkpoint's wait was 1.0, 1.2 and 2.4 ms in runs alternated
with those. The price is that the state always takes twice its size, which under load it did anyway.

## Full or incremental

Both were built. The incremental one (dbf6394, removed by the commit after it) writes the records changed
since the last snapshot, which are the tails of the two lists, and the keys of sessions that ended. Its
`BenchmarkChanges` writes each snapshot both ways, in alternating order, and checks that they add up to the same
table. Traffic is 150,000 visits a second, and the busiest gateway is 30 times the quietest. Ranges are over
three runs of six snapshots.

| active of remembered | interval | full: MiB | write, ms | load, ms | increment: MiB | write, ms | load, ms |
|---|---|---|---|---|---|---|---|
| 300,000 of 300,000 | 1 s | 24.5 | 85-90 | 129-160 | 9.1 | 59-67 | 118-124 |
| 300,000 of 300,000 | 5 s | 25.0 | 93-105 | 124-154 | 18.6 | 119-145 | 242-281 |
| 300,000 of 300,000 | 20 s | 25.1 | 108-126 | 149-160 | 24.1 | 172-190 | 341-346 |
| 300,000 of 1,048,576 | 5 s | 83.4 | 175-203 | 499-526 | 18.6 | 139-178 | 231-308 |

The increment's write walks its tail twice, and could be up to twice as fast. Its load comes on top of loading
the full snapshot and every increment before it.

**Full checkpoints stay.** One is taken every 256 MiB of log, about 4 s at this rate. By then three quarters of
the records have changed, so an increment saves 6 MiB, or 2% of what the disk writes. It wins clearly only when
most remembered credentials are silent, and then saves a fifth of the disk's writes. Against that, restart and
state transfer would need a chain of files, and replicas that checkpoint at different times would no longer
hold comparable bytes.

## A new checkpoint for a rebuild, but only one

A peer that is asked for a stale checkpoint writes a new one, and answers only when asked again. At first the new one
counted as fresh for 10 timeouts. But a replica that has given up on its first source goes round its four peers, with
3 timeouts for each, so it came back after 12. Under steady writes every peer then wrote a checkpoint in every round and
sent none, for as long as the writes lasted. Reading the code found this; the simulator's sweeps had not.
`TestRebuildThatGoesRoundItsPeersEndsUnderLoad` shows it.

A longer freshness would hold only while the replicas' timeouts, which stretch under load, stay alike. So a checkpoint
that was written for a peer is now sent to the next that asks, however old it has become.

## The rules as built

### Writing a checkpoint

The file is synced in pieces of 256 KiB, which grow to at most 2 MiB if the disk takes little longer over a larger one. While writes wait, the checkpoint is written for only a quarter of the time, unless space is tight.
