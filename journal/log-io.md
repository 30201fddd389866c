# Writing and reading the log

Every acknowledgement waits for a synced append on three replicas, so the append is the floor under both
latency and throughput. The aim was 300 MB/s for each of five replicas on one disk, and small syncs under a
millisecond, on a new cluster too.

**Chosen:** direct I/O from buffers on huge pages; segments recycled when there are any, and otherwise
appended, with zeros written ahead of small appends only; recent entries kept in memory.

## Method

Five stores append at once to one virtual disk (ext4 without a journal, 32 cores), each without a pause.
Sizes are log-normal with sigma 0.8. The variants ran alternately, three times, and a cell lists the runs in
order. MB/s is for each store. **The machine was shared** with builds and tests, with a load average of 2 to 7
for the first table and about 60 for the others, so compare runs that have the same place in their cells.

    go test ./internal/replica/store -run '^$' -bench 'Append$' -benchtime 3000x   # 1500x, 700x, 250x for the larger sizes

The buffered variant is `STORE_BUFFERED=1` at commit e6d29af. The others change one constant of that commit.

## Recycled or new, direct or buffered

| mean append | files | I/O | MB/s | p50 ms | p99 ms | p99.9 ms |
|---|---|---|---|---|---|---|
| 1 KiB | new | direct | 2.9, 3.1, 2.4 | 0.35, 0.32, 0.42 | 0.71, 0.70, 1.12 | 1.10, 1.35, 2.3 |
| 1 KiB | new | buffered | 3.0, 2.7, 2.1 | 0.34, 0.37, 0.46 | 0.68, 0.80, 1.51 | 1.53, 1.79, 3.0 |
| 1 KiB | new | direct, no zeros ahead | 2.5, 1.61, 1.99 | 0.37, 0.44, 0.48 | 0.90, 4.7, 1.14 | 1.18, 19, 2.8 |
| 1 KiB | recycled | direct | 3.1, 3.0, 2.6 | 0.33, 0.34, 0.39 | 0.69, 0.64, 1.11 | 0.99, 0.85, 1.62 |
| 1 KiB | recycled | buffered | 2.8, 2.3, 2.0 | 0.36, 0.40, 0.47 | 0.68, 1.53, 1.50 | 1.27, 2.9, 2.7 |
| 16 KiB | new | direct | 37, 34, 27 | 0.37, 0.39, 0.50 | 1.07, 0.98, 1.53 | 2.1, 3.0, 2.5 |
| 16 KiB | new | buffered | 36, 25, 25 | 0.37, 0.48, 0.55 | 1.33, 2.3, 1.92 | 4.8, 4.5, 3.3 |
| 16 KiB | new | direct, no zeros ahead | 23, 19, 20 | 0.64, 0.74, 0.70 | 1.14, 1.80, 1.35 | 1.53, 2.8, 2.2 |
| 16 KiB | recycled | direct | 42, 39, 33 | 0.36, 0.38, 0.46 | 0.72, 0.77, 1.28 | 1.56, 1.44, 1.87 |
| 16 KiB | recycled | buffered | 43, 30, 19 | 0.35, 0.44, 0.64 | 0.69, 1.86, 3.6 | 1.24, 3.2, 5.0 |
| 128 KiB | new | direct | 144, 83, 71 | 0.74, 1.10, 1.36 | 1.61, 5.6, 5.5 | 3.1, 8.7, 9.4 |
| 128 KiB | new | buffered | 86, 85, 94 | 1.20, 1.22, 1.14 | 3.7, 4.4, 3.4 | 6.8, 9.2, 5.0 |
| 128 KiB | recycled | direct | 178, 169, 184 | 0.64, 0.60, 0.60 | 1.49, 2.6, 1.77 | 2.1, 4.3, 2.9 |
| 128 KiB | recycled | buffered | 242, 214, 168 | 0.47, 0.52, 0.67 | 1.12, 1.34, 2.0 | 1.57, 2.3, 3.4 |
| 512 KiB | new | direct | 321, 276, 235 | 1.24, 1.45, 1.62 | 3.1, 4.7, 4.8 | 5.4, 7.6, 7.7 |
| 512 KiB | new | buffered | 166, 131, 134 | 2.0, 2.6, 2.8 | 11.6, 12.5, 11.1 | 13.9, 35, 14.4 |
| 512 KiB | new | direct, 4 KiB pages | 239, 202, 185 | 1.70, 2.1, 2.2 | 4.3, 5.6, 6.4 | 6.3, 10.2, 8.8 |
| 512 KiB | recycled | direct | 370, 425, 252 | 1.12, 0.94, 1.52 | 3.1, 2.5, 5.7 | 4.0, 3.5, 7.8 |
| 512 KiB | recycled | buffered | 393, 274, 332 | 1.06, 1.34, 1.27 | 2.9, 5.3, 3.5 | 5.1, 60, 5.7 |

With groups of 2 MiB, as group commit makes at saturation (commit 8ea5ae0), on the busier machine:

| mean append | files | I/O | MB/s | p50 ms | p99 ms | p99.9 ms |
|---|---|---|---|---|---|---|
| 2048 KiB | new | direct | 410, 225, 388 | 3.1, 6.2, 3.3 | 11.7, 27, 14.2 | 25, 91, 23 |
| 2048 KiB | new | buffered | 252, 230, 346 | 4.5, 6.6, 4.0 | 31, 19, 16 | 67, 26, 34 |
| 2048 KiB | recycled | direct | 295, 243, 368 | 5.2, 6.5, 3.8 | 21, 18, 14.0 | 41, 20, 23 |
| 2048 KiB | recycled | buffered | 451, 289, 476 | 3.3, 5.8, 3.2 | 11.2, 16, 10.1 | 22, 22, 13.3 |

- **On recycled files, buffered is as fast or faster** (by a fifth or more at 2 MiB). **On new files direct
  wins** for large appends: about twice the
  bandwidth at 512 KiB and a third of the p99. At 128 KiB and 2 MiB the noise hides any difference. A log that
  is still growing has only new files. Recovery and scrubbing need direct reads anyway, because the page
  cache shows writes that a failed sync lost, and hides decay.
- **Recycling wins** at 128 and 512 KiB, and in p99 at 16 KiB, because a sync that grows a file also writes its
  metadata. At 2 MiB the device is the limit, and the recycled runs were no better.
- **Zeros ahead** give small appends to new files the latency of recycled ones at p50, with no preallocation
  beyond 256 KiB. They double the bytes written, so large appends skip them: a bare write loop that always
  wrote zeros ahead reached 168 MB/s at 200 kB, against 233 without.
- **The aim of 300 MB/s is met only in some runs**, from 512 KiB a group upward. The device takes 1.1 to
  2.1 GB/s in all. Small syncs are under a millisecond at p50 always, and at p99 in the quieter runs.

Wrong guesses. `fallocate` and sparse files were expected to help: in the bare loop (one run each, 16 kB) they
gave p50 0.60 and 0.61 ms against 0.54 for plain appending, as unwritten extents still change metadata.
`O_DSYNC` in place of `fdatasync` changed nothing. And direct I/O first *lost* to buffered on recycled files,
392 against 705 MB/s at 1 MB. With the buffer on huge pages it gave 771 and 617: this device takes at most 254
pieces of memory in a request, and a buffer of 4 KiB pages is one piece for each.

## Other work beside the appends

Five stores append 16 KiB each without a pause, which is harsher than real traffic, while one of them also
reads old entries or writes 32 MiB checkpoints without a pause (`-bench Beside`).

| other work | its MB/s | append p50 ms | p99 ms | p99.9 ms |
|---|---|---|---|---|
| none | | 0.34, 0.42, 0.40 | 0.92, 2.1, 1.07 | 1.77, 8.2, 1.48 |
| checkpoints, a sync each 256 KiB (chosen) | 310, 113, 354 | 0.51, 1.64, 0.46 | 1.43, 6.4, 1.15 | 2.5, 9.6, 1.53 |
| checkpoints, one write and one sync | 403, 592, 413 | 0.41, 0.76, 0.38 | 2.2, 10.6, 1.62 | 26, 18, 14.7 |
| reads in pieces of 256 KiB (chosen) | 452, 486, 460 | 0.58, 0.68, 0.56 | 1.45, 2.5, 1.56 | 2.0, 4.4, 2.2 |
| reads in pieces of 1 MiB | 714, 623, 760 | 0.77, 1.72, 0.95 | 2.2, 7.1, 2.8 | 3.0, 10.7, 4.3 |
| reads, all I/O buffered | 3568, 3253, 3096 | 0.39, 0.77, 0.43 | 1.47, 4.9, 1.41 | 5.8, 11.2, 2.1 |

A sync flushes the device's whole cache, so an unpaced checkpoint lands on some append: 15 to 26 ms at p99.9.

**Catch-up is the price of direct I/O.** Buffered reads of a backlog that fits in memory are seven times as
fast and leave the device alone. Direct reads here added 40% to 70% to the appends' p50. That is tolerable
because consumers read from backups, and a commit does not wait for the slowest two; it is worst when all five
share a disk. Readers at the tail use the 32 MiB of entries in memory, which share the bytes that were appended.

Reading through reused huge-page buffers, and copying out, beat reading into fresh memory (commit 8ea5ae0) in
each of three rounds at a load average near 100: 384, 1100 and 624 against 316, 506 and 509 MB/s for one reader
alone. Beside the appends the two could not be told apart: 328, 485 and 644 against 483, 319 and 455 MB/s.

Opening verifies 1.6, 2.0 and 2.1 GB/s (`-bench Open`).

## The rules as built

### Space and memory

| item | bound |
|---|---|
| Each log entry | 100 bytes beside its body, or about 20 in all in a [short frame](../docs/internals/storage.md#short-frames) |
| Preallocation | 256 KiB of zeros after the end of the log while appends average under 16 KiB, in up to 4 MiB of allocated space |
| Spare segments | 16, and only while space is plentiful |
| Checkpoints | Three files, or two when space is short; one more during a transfer |
| Recent entries in memory | 32 MiB or 4,096 entries |
| Index in memory | 24 bytes for each 64 KiB of log up to 64 GiB, sparser beyond: about 100 MB at 1 TiB |
| Reads using the device | Two at once, 256 KiB at a time |
| Open files | Those being written or read at that moment |

Trimming frees whole segments. The disk budget counts the log and the checkpoints. Spares never make a disk full: they
are deleted before the log or a received checkpoint would take the folder past 90% of the budget, or when the file system has less than twice its
[reserve](../docs/internals/replicas.md#disk-budget) free. In that last case, or when a third checkpoint would not fit the budget or three would take a third of it, each new checkpoint
overwrites the one before the current one.
