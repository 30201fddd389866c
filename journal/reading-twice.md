# Reads that were made twice, and other waste

## The problem

[0.7.0](figures-of-0.7.0.md) took 167 ms to `consume` 50,000 records, where 0.6.0 took 94, and was slower for large records, `--json` and `publish --parallel` too.
`--json` had a third of plain `consume`'s rate, and the archive under a third of the local one.

## The limits

Each is the busiest stage, since the stages can run side by side.

| read | limit | how it was counted |
|---|---|---|
| 50,000 of 256 bytes | about 40 ms | One record takes 24 ms, which is mostly starting the program. 16 MB then pass at the 1.2 GB/s that the Go client gets. |
| `--json` to a file | the kernel's time for the writes | In a profile of `consume`, that was 22 parts of the 57 on its one goroutine. So it could be 2.6 times as quick. |
| the archive | the local rate | Checking and decrypting a block can run beside the passes. At 30 ms a request, a backup's 25 MB of reading ahead would allow 800 MB/s. |
| `publish --parallel 256` | 4,096 writes for each commit's latency | A credential has 16 in flight. At 8 ms that is the 515,000 a second of 0.6.0. |

## Where the time went

A build that printed a line for each request, pass and frame showed more than the profiles did. It ran on four cores of a busy machine, so only its counts are given.

**A short backlog was read twice.** A consumer cut the log into stretches after its first batches. Its edge had then read the next 16 MB ahead, and dropped them.
For 50,000 records the replicas sent 32 MB, of which 15 were dropped.

**The log before a change of primary was read many times.** A new primary skips numbers, and a stretch that ends at one of those is refused.
The consumer then dropped *all* its stretches, took one batch, and cut new ones, of which the last was refused again. That went on for the 40 MB before each skip.
No benchmark had shown it, since none restarts its cluster before it reads. It showed because one experiment did, to change the servers' version.

| a read that ends at a restart | the edges received, MB | of which they dropped | requests of the client |
|---|---|---|---|
| 500 records of 256 KiB, which are 131 MB | 328, 414 | 130, 197 | 112, 156 |
| now | 149 | 2 | 14 |
| 700,000 of 256 bytes, which are 225 MB | 1,031 | 517 | 358 |
| now | 252 | 4 | 26 |

**Each pass over the archive searched the whole index.** For a prefix of 20,000 topics it decoded and sorted every topic's entries, to learn that there were too many. Its plan did so again for each volume ahead.
That was 55% of the replicas' time. With a single topic it does not show.

**`consume` did everything on one goroutine.** With `--json`, of 57 parts: writing 22, base64 12, the rest of the line 11, decoding 5, and opening its file again to look for the last write 5.
Each connection also grew a buffer to 4 MiB by doubling, and copied every frame out of it. A quarter of a short read's processor time was page faults.

## What was changed

| change | by itself | its test |
|---|---|---|
| Only a refused stretch and those after it are dropped, and the first track reads alone as far as its end. | The table above. | `TestTheLogBeforeAChangeOfPrimaryIsReadOnce` |
| Stretches begin once a consumer has been behind for 100 ms, which is about what beginning them costs. | For 50,000 records, 17 MB and none dropped. See the last row below. | `TestOnlyALongBacklogIsReadOnSeveralConnections` |
| An edge reads ahead after the first answer from the oldest record, and not after the second. | One round of 12 ms in a trace. Not timed. | `TestTheFirstAnswerFromTheOldestRecordIsFollowedByReadingAhead` |
| A large frame is read straight into its memory. | Below. | `TestLargeFramesAreHandedOverWithoutACopy` |
| `consume` writes on a second goroutine, and keeps its file open. | Below. | `TestLinesAreTakenWhileAWriteWaitsAndKeepTheirOrder`, `TestNoPositionPassesAFailedWrite` |
| Base64 uses a library's vector instructions, for `GET` too. | Its part of `consume --json` fell from 11.7% to 5.0. The times below do not show it. | `FuzzLinesAreWhatEncodingJSONWrites` |
| A search of a volume's index ends once it has found too much. | The replicas' profile of two reads had 9.6 s, against 18.3. | `TestAWideSearchEndsOnceItHasFoundTooMuch` |
| A wide reader's pages are fetched eight stripes ahead, though its blocks reach only three or four. | 1,128 to 1,383 ms against 1,331 to 1,602, in four reads each on the busy machine, leaving out the first after each restart. | `TestAWideReadersPagesAreFetchedFurtherAheadThanItsBlocks` |

Each row below adds to the one before. They ran in this order, three times, on twelve cores of an otherwise idle machine of 32. Other benchmarks used the rest of it during the first five rows, and may have slowed those.

| ms | 50,000: the median of each three reads | 1,000,000 with `--json` |
|---|---|---|
| `4cb9b6e4` | 123, 122, 132 | 1,882, 1,391, 1,948 |
| replicas take all processors for a backlog (rejected) | 178, 121, 130 | 1,681, 1,346, 1,934 |
| frames without a copy | 103, 99, 116 | 1,315, 1,278, 1,689 |
| writing on a second goroutine | 94, 97, 122 | 1,077, 1,105, 1,463 |
| base64 | 89, 91, 111 | 1,331, 1,172, 1,557 |
| no stretches at all, as a bound | 84, 67, 92 | 886, 794, 968 |

The longer read ended near a restart, so all but the last row have the repeated reading in them.

## Together

`0becfe66` ran in turn with 0.6.0 on an idle machine of 32 cores, by `bench/ways/run.sh files`. The host withheld about 1.7 cores in its first round, which is therefore in brackets.

| ms | `9cc0fc74` | `0becfe66` |
|---|---|---|
| `consume` of 50,000 records | 133, 130, 110 | (116), 95, 105 |
| 1,000 of 256 KiB | 426, 367, 359 | (445), **404, 402** |
| 2,000,000 | 902, 780, 699 | (698), 764, 720 |
| with `--json` | 2,424, 2,215, 2,043 | (1,522), 1,658, 1,462 |
| with `--name` | 954, 860, 890 | (823), 930, 848 |
| in four shares | 1,743, 1,178, 1,384 | (1,163), 1,270, 1,168 |
| by `curl` | 2,458, 2,204, 2,470 | (2,143), 2,255, 2,235 |
| `publish --parallel 256` | 4,429, 4,379, 3,878 | (4,080), 4,546, 4,167 |

For the archive it ran side by side with `4cb9b6e4`, on eight cores each, by `go test ./test -run - -bench 'WaysOut/(190B|archived)' -benchtime 1x`.

| thousand records/s | `4cb9b6e4` | `0becfe66` |
|---|---|---|
| archived: Go | (945), 1,205, 1,212 | (1,520), 1,690, 1,741 |
| archived: `consume` | (873), 1,212, 1,144 | (1,361), 1,464, 1,518 |
| archived: `--json` | (716), 880, 823 | (750), 986, 1,019 |
| local: Go | (3,016), 3,265, 3,522 | (2,945), 3,639, 3,687 |
| local: `consume` | (2,457), 3,031, 3,050 | (2,498), **2,879, 2,852** |
| local: `--json` | (783), 1,044, 1,114 | (1,034), 1,219, 1,360 |

## What it costs

- Where one connection is the limit, a consumer reads at that rate for 100 ms longer. It also reads the last stretch before a change of primary on one connection.
- `consume` holds up to six pieces of lines, of about 256 KiB or one record each. A gateway's commands and `--exec` do not pass through them.
- A wide reader that stops may have had the pages of some further volumes fetched.
- The program has one more library, with assembly. It was timed only on AMD's processors.

## Wrong guesses

- **Few processors.** An idle backup runs on one, and the two reads that had become slower were the first after a rest. Giving it all at its first large answer gained nothing in nine reads, and was reverted. 0.7.0 with that mechanism switched off was no quicker either, on the busy machine.
- **The index of the log calls a run dense by its count of entries,** so many small entries might have made a reader examine 256 MB of others. The replicas read no more than 0.6.0's did. It was left alone.
- **Huge pages for `consume`.** Their one trial ran after the other benchmarks had ended, so it showed nothing. They were left out.

**No commit of 0.7.0 was shown to cause its slower reads.** On the busy machine they repeated clearly only in the first read after heavy writing, where edges and replicas both took more time. 0.6.0 has the same rules for stretches.

## What stands in the way

- `--json` now takes as long to make its lines as the kernel takes to store them: 35 parts and 33.
- `GET` makes, encrypts and sends its lines on one goroutine of the edge.
- A backup needs five requests in a row for its first archived records, and the second backup begins only after the first. That is 320 ms at 30 ms each.
- `publish` has not changed since 0.6.0, and its profile has the same shape. It waits for commits, so its loss is that of [pipelined writes](../docs/performance.md#other-ways-in).
