# Unread records in an object store

## The problem

When a named consumer stops, its unread records fill the replicas' disks, and then every write waits. Five replicas with budgets of 256 MiB took 959,232 writes of 190 bytes, and stopped. Seventy-two hours at the target's rate take 80 TB of replicas' disks. The backup has all those records, and no reader could get them from there by its cursor.

## The design

**The backup process uploads. Replicas read the backup through the reader that they already have.** The floor keeps its meaning, so cursors, offsets, releases and `truncated` do not change. Replicas delete their copies below a new, replicated *local floor*.

| rejected | why |
|---|---|
| Replicas upload their segments, as in Kafka and Redpanda | Segments differ between replicas. The backup would be a second copy, and every replica could delete the archive. |
| A separate process serves old reads | Judging a read needs the ledger, views, fences and discards. That is a sixth replica. |
| Records sorted by topic | It is a second copy, and billing needs commit order. |

## Decisions

**Keys travel with the label.** Each object has a key of its own, which is wrapped by age for the operator, as before. A volume's pages hold the keys of what lies beneath them, and its label that of its head. The label is logged. So a replica that is rebuilt on a spare, a split's child and a restored cluster get the keys with the state, and nobody provisions anything.

| rejected | why |
|---|---|
| An age key for the replicas, outside the log | A spare needs it before it is known which group it joins, and somebody must rotate it. It lies on the same disk as the log, so a thief gains the same. |
| Keys derived from the group's secret, which is in the log already | Every encrypted backup would be open to whoever has a replica's disk, also without an archive. |

The price: a replica's disk and read access to the store open the archive. Older labels lie in archived entries, so that reaches back as far as the archive has been on.

**A name is used for one try.** A piece's name used to mean its entries, so a late request did no harm. A volume relies on the very bytes, which differ with the key. So each try draws a tag, which is part of the name.

**One way to fill a gap.** A restarted backup has lost its open volume's index and keys. Pieces from before format 7 are not in blocks. A proof can fail. In each case the group names the entries that it lacks, and the backup copies them from a replica again, under new names.

| rejected | why |
|---|---|
| Build volumes by reading the store back | Every backup would pay for downloading all its log, and an encrypted one has no key to do so. |
| Keep the open volume's keys in the catalog | A bucket with versions would keep them all. |
| Begin a new chain | It copies the whole disk, where at most one volume is missing. |

**Offer at once, and prove when needed.** The label is logged as soon as the volume is stored, so no key waits in the backup's memory. The volume is read back only if unread records hold the log. A cluster whose readers keep up downloads nothing.

**The index is not `logindex`'s.** That one is a cache: its format changes with every gain in speed, a run may be left out, and its directory stays in memory. A volume's index must be readable for years, whole, and paged. It costs the backup 1.2 µs for each record among a million topics (`BenchmarkBinding`, on a busy machine).

**A block has a stamp, and no date.** Dates come from the entry's clock and a lead that the state knows. A stored date could disagree with the replica's, and a proof would then fail for ever.

**Claims go by group and op, and not by chain.** The first design listed the chains that the state used. But a paused backup process can offer a volume of an old chain late, while its successor is pruning that chain. Any volume that the group accepts ends above the floor. So the group claims all of its objects from there on, and a name carries its group. The catalog does not list volumes: it is stored each second, and thirty days have 5,800.

**A store is remembered under each of its URLs.** A backup process that reached it by another path would otherwise hear of no claim, and delete the archive.

## What remains

1. The replicated list, its commands and the proof.
2. Reading volumes in the replicas.
3. The simulator's store.
4. Holds for restores, salvages and standbys; then trimming.
5. The command, status, alerts and manual.
