# Rebuilding an empty replica under load

## The problem

Writers' p99 was 1.6 to 3 times normal while a wiped backup was rebuilt. We blamed the disk that five replicas share on
one machine, but on separate machines it went from 20 to 120 ms. And the times that met the targets came from a log so
young that it had no checkpoint.

## What was wrong

**The source.** An empty replica asked the backup after the primary. That is the first that the primary
[sends entries to](spreading-entries.md): its acknowledgement makes the quorum, and it relays to the only other backup that
could stand in for it. Anything that delays it delays every commit. Requests now start at the backup *before* the primary,
which relays nothing, and go backwards. This is the likely cause of the 120 ms, found by reading; one machine cannot show it.

**The checkpoint's age.** Up to 320 MiB of log follow a checkpoint, and all of it had to be fetched and applied before the
table was current. That took up to 1.05 s on loopback, and would take over 3 s on a stream of 100 MiB/s. Now a source whose
checkpoint is more than 32 MiB old writes a new one first. It simply does not answer until then, and the replica keeps
asking that same peer, so no message changed and builds can be mixed. A cluster's first checkpoint comes after 32 MiB,
so that there is one to ask for.

**The size of a write.** History was stored 2 MiB to a sync. It now goes in pieces of 256 KiB,
[like checkpoints](log-io.md#other-work-beside-the-appends). This more than halves its speed, to about 130 MB/s, which is still more
than a stream between the machines that we measured.

**The benchmark.** It deleted the backup's files during the run. Counted from after that deletion, p99 was 10-20 ms
while "after the event" was 14-31, in old and new builds alike: the deletion stalled the other four. It now renames the
folder, counts from before the kill, and reports the p99 of the rebuild alone. Both builds below were timed that way.

Not built: pausing between chunks, which would leave the cluster with four copies for longer; and fetching from several
peers at once, which would use the ones that commits wait for.

## Figures

    peers run -peer harrowgate -workload backup-rebuilt -idle-sessions 55000 -event-at 9s -window 13s

150,000 writes/s on a quiet 32-core machine, old and new alternately. The three changes were not timed apart.

| sessions, wiped at | commit | checkpoint sent | table, ms | records too, ms | p99 before, ms | during |
|---|---|---|---|---|---|---|
| 65,000, 3 s | `6189be7` | no | 770, 688, 692 | 782, 745, 739 | 16.2, 10.8, 8.7 | 18.7, 12.2, 12.1 |
| | `c300b26` | yes | 296, 312, 277 | 1,618, 1,534, 1,527 | 9.8, 9.7, 8.8 | 10.9, 11.4, 11.6 |
| 65,000, 9 s | `6189be7` | yes | 1,048, 865, 918 | 1,798, 1,565, 1,616 | 10.5, 9.3, 10.2 | 18.8, 12.6, 15.2 |
| | `c300b26` | yes | 301, 293, 292 | 3,978, 3,700, 3,810 | 9.6, 8.7, 10.1 | 11.7, 9.3, 9.8 |
| 1,040,000, 7 s | `6189be7` | yes | 2,429, 3,516, 2,423 | 3,553, 5,139, 3,274 | 315, 64, 41 | 51, 70, 55 |
| | `1973ad1` | yes | 1,894, 2,056, 2,248 | 5,969, 6,191, 6,200 | 58, 66, 68 | 58, 63, 62 |

The last two rows are from an earlier sitting, which still deleted the files, and their table is so full that the gateways
take turns. Both time targets are met. The p99 target of 25% is met in five of the six runs at 65,000; the other is 32%.
