# An index that outlives a restart

## The problem

[The first index](verdicts.md) listed each stretch's topics in memory, and apply built it. After a restart, a rare topic with records at both ends of the log was
scanned in full, at every read. And a stretch was all or nothing: a prefix with one record in each stretch skipped none.

## Options

Only the last was built.

| option | why not |
|---|---|
| A Bloom filter for each segment | It answers for a topic, not for a prefix, and prefixes end anywhere: `meters/20`. |
| Each record points to its topic's last | It changes the log's format, reads backwards, and a prefix of a thousand topics is a thousand chains. |
| The index in the checkpoint | It would be replicated state, rewritten whole each time, and built on the apply lane, which writers wait for. |
| An embedded key-value store | A second log and its syncs on the same disk, and it would have to run on the simulator's. |
| **Sorted runs of (topic, entries), merged by eights, as files beside the log** | A prefix is one range of each run. It is a cache, so it needs no sync, repair or agreement: a bad page means a scan. |

Times need no index. They never fall, so a read bisects the log.

## Figures

`consume needle`, six records spread through a log of 256-byte records, in ms for the whole command. Three replicas on a heavily shared machine.

| build | 1 million records | 10 million | 1 million, just restarted | 10 million, just restarted |
|---|---|---|---|---|
| `0f406fd`, which waits 100 ms at the end | 133, 133, 133 | 138, 132, 136 | 172, 150, 147 | 2,358, 2,264, 2,515 |
| now | 29, 28, 30 | 38, 23, 31 | 298, 120, 57 | 46, 28, 23 |

`go test ./test -run '^$' -bench Reading -reading-records N` times 100 records found by time at 7 ms in a million records and 7 in ten million, and at 8 and 11 after a restart
(a quiet machine, one run each). A prefix of 100 records took 107 and 28 ms, and 116 and 298 at once after a restart.

A restart loses the runs that were not yet files, up to 256 MiB of log, and those reads are scans until the builder has been there again. Hence both figures of 298.

The index names entries, not records, and an entry can have a mebibyte. So a record in a busy log costs about a millisecond to fetch.

It takes 2.2 bytes a write on disk (`go test ./internal/replica/logindex -bench Build`). Building it took a tenth of a replica's processor time at 250,000 writes/s,
two thirds of that in comparing topics. `-bench Seal`, in ns a write, on a shared machine:

| sort | 1,000 topics | 300,000 |
|---|---|---|
| By comparison, of the eight bytes after the shared start first | 331, 322, 329 | 433, 428, 422 |
| **By radix, seven bytes at a time** | 98, 90, 92 | 224, 216, 201 |

One `valves/7` among the `meters/gw-` topics leaves no shared start, and then the first sort found nearly all its eight bytes equal.

## The rules as built

### Index

The index lists the entries that hold each topic, so that a reader of a narrow prefix skips the others. Each replica builds its own behind the
applied log, in sorted runs that it merges eight at a time. A run for 256 MiB of log or more (less under a budget of 4 GiB) is a file, of which only a directory stays in memory.
A restart builds the smaller runs again.

A run also copies the verdicts that were logged over 128 KiB after their entries (less under a budget of 4 GiB), at about 5 bytes a write. An overload puts megabytes between the two, and a reader would otherwise read those several times.
The index's files are at version 2. Those of version 1, which have no verdicts, are still used. After a rollback, release 0.4.0 builds its own again.

It is only a cache. Its files are checksummed and never synced, and a stretch without a good run is scanned until that has been made again. So is one
whose run would take over a quarter of its size. The files count against the disk budget.
