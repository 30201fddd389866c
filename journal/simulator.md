# The simulator

## The problem

The faults that matter here need three or four rare things at once: a view change during a disk read, a
rollback between a vote and its arrival. A run on real processes sees a few faults a second. We needed
millions, and a way to see the same failure twice.

## Options

| option | why or why not |
|---|---|
| Model-check a specification | Says nothing about the code. Both wrong answers below were in code that a specification would not have had. |
| Simulate the replication core alone | Cheap, but blind to how it meets the store and the reader, where the first wrong answer was. |
| Drive the production replica, store, broker, edge logic and client logic | Chosen. About 16,000 events and 25 ms of one core a seed. |

To make that possible the core hands slow work to its host as two closures, one for a lane and one for
afterwards. The first sketch had effect lists and completion ids, as most cores without I/O do. That would
have left the ordering of truncations, view writes, checkpoints and installs to the host, to be written
twice. With closures the host is four methods, and the ordering is in the simulated code.

The oracle does not trust the table's own bookkeeping. It learns which writes ran from the answers to the
one committed log, keeps its own sessions and offsets, and holds every frame that an edge sends, every
outcome that a client reports and every record that a replica serves against that.

## What it found

| seed, at the time | what | kind |
|---|---|---|
| 1191 | A deposed primary applied the new view's entries from memory before its truncation reached the disk. A consumer's read took the old entries from the disk, and missed a record. | wrong answer |
| 14274 | A primary began a disk read for a lagging backup, was paused and deposed, and sent its own uncommitted entries under the new view's number. | could commit a wrong entry |
| 297, 381, 445, 898 | Cold starts that never finished: see [restart-rules.md](restart-rules.md). | no progress |
| 344 | A gateway suspended for an hour took that as its round trip, and did not retry for hours. | no progress |

The second one came from a tidy-up made minutes after the function was written, which dropped a bound that
looked redundant. It took 14,000 seeds to show.

## Wrong guesses

The first workloads almost never evicted anyone: 22 evictions in 128 seeds, and two writes known by
receipt. Clients that take turns politely leave nothing to evict. Gateways now fall silent just after
writing, and leases go down to 150 ms: 1,238 evictions and 463 receipts in 1,000 seeds. Without the
counters we would have called the receipts tested.
