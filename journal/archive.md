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

The price: a replica's disk and read access to the store open the archive. Older labels lie in archived entries, so that reaches back as far as the archive has been on. Format 8 [locks those keys](locking-the-archives-keys.md).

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

**Claims name no store.** At first a backup heard only of the claims on its own URL, and its catalog remembered each URL by which it was known. Now every backup hears them all: see [below](#every-backup-is-whole).

**The primary proves, and a majority vouches.** If every replica read each volume back, the store would be read five times. But a folder that only one machine has would pass a proof by the primary alone. So each replica reads the head, and names it in its beats.

**Keeping comes first.** A few stray records are copied to the log's end, as without an archive, which costs no request. That begins at a third of the budget. Volumes are proved when the keeper is blocked, or at three eighths. A stretch that is mostly unread is not copied, since the copies would be archived too. A keeper that must read the archive and is blocked waits a minute, and not a second.

**The local floor waits for the sweep of topics.** The ledger then knows each prefix's oldest and newest archived record, so two million idle listeners pass the archive without a request. The sweep's own bound would not do, since `--keep-at-least` holds it back.

**The cache has three shares, and a parked read holds its parts.** With one list, reading ahead evicted the pages that a parked read had gathered, and it never finished. Shares alone [did not end that](bugs/archived-reads-that-never-ended.md).

**Damage takes two witnesses, both current.** One replica's word may rest on one bad read, or on a floor that has since risen. A gateway is never told, since it has nobody to tell: it waits.

**A hold is deleted by hand.** The old cluster's backup cannot know whether a successor was a rehearsal, and the successor may have no right to write there. We considered having the successor's backup process delete it, once no group lists that store. That would gain little: after a real failover no backup prunes the old store, and a rehearsal is stopped before it has read everything. It could also delete a hold that `archive switch` has just stored, before that command has logged its volumes. It was not built.

**A salvage across a hole is refused while the archive has records.** It gets past a hole by copying all unread records below it into the log, and those may be terabytes.

## Every backup is whole

A restore from a second backup gave none of 26,200 unread records. The same gap lay in a restored cluster's own backup, and in the new store after `--archive` had changed.

**Every backup claims the archived entries, and keeps its own volumes of them.** A following one has those anyway, so it downloads nothing and stores nothing twice. One that begins later copies them through a replica, beside its rounds. A restore then logs *relistings*, which replace each listed volume by parts of this store's.

| rejected | why |
|---|---|
| A hold in the archive's store, and `verify` reads that too | A second backup is for the day when the first store is gone. |
| Copy the archive's objects, byte for byte | It needs the keys of two stores in one process, and stores the entries twice. It puts plain records into an encrypted backup. Each proof leaves the newest times incomplete until that volume is copied. |
| Begin each chain at the floor | A restored cluster with 100 TB would have no backup of new writes for days, and its archive could take nothing meanwhile. |
| Restore the unread records to the disks | Thirty days do not fit. |
| A list in the state for each backup | It doubles the state, and puts every backup's keys in the log. |

Two backups close volumes at different entries, so a label may stand for a part of a volume. The reader clips it, since the rest may be pruned, or belong to the history that the restore gave up. Ops alone do not identify entries after a salvage, so the parts are found by following the hash chain back from the old label's sum.

The same command moves a store, and replaces a lost one without a restore. Nobody proves a second backup's index against its entries; `verify` checks its checksums.

## What the tests found

| where | what |
|---|---|
| Simulator | The cache's livelock. A reader of recent time asked the store, to learn whether any record had no time. |
| Simulator and processes | The last volume has a few entries above the local floor. Reading them from there made idle listeners wait for a store that hung. |
| An independent test, by a model | `status` of several groups named no store, and the manual says that one which it does not name may be deleted. Listings overlooked what only a hold or a base claims. |
| An independent test, by a model | A read from a recent time of a prefix whose newest record was archived waited for the store. |
| Simulator | A Go consumer that had agreed to skip could spread over several connections before the answer, forget that, and be told of the loss again. That needs no archive. |

The simulator's disks have at least 96 KiB in this theme. On 48 KiB, three checkpoints with seventy volumes of 1,000 bytes filled the disk. A real volume is a sixteenth of the budget, so only a budget under 32 MiB could meet that, with tens of gigabytes archived.

Four of 3,130 seeds failed at `3ebbda38`, with `-focus archive,THEME -replay SEED`. None was a fault of the product.

| theme and seed | cause | mended |
|---|---|---|
| `mqtt` 4057 and 4076 | A salvage runs a pass of the sweep, which retired a stale MQTT position before the parent did. Its gateway had the record under another position. | The oracle applies its rule to the successor's positions too. |
| `kafka` 4035 | Checkpoints with 91 tiny volumes filled the disk. | The model's volumes grow with their number. |
| `salvage` 4034 | The model offered volumes every 40 ms, without waiting for the last. Offers took two of three entries in a pipeline of 1,024 bytes, and an edge got one request through in each 1.5 s. The lease and the loss, which were suspected, played no part. | The model waits for its offers, as the real process does. |

## Reading fast

A consumer that returned fetched 2.9 bytes for each one stored, in one run on a machine that others disturbed. An earlier figure of 1.4 had counted the log's bytes, of which the store keeps about four fifths. A log of every pass showed three causes.

| cause | change |
|---|---|
| A replica guesses its next stripes from the distance between recent ones. The first read of each of a consumer's stretches went to any replica, which then took the distance for 1, and fetched its peers' stripes too. | An edge sends all wide reads of the archive to the stripe's backup, and cuts them at its end. |
| The keeper filled its room with a stretch that was wholly unread. Those copies have no index, and were fetched one by one, at 5 MB/s. One meter's reader fetched 3.5 MB for each record. | Such a stretch is not copied, and kept records are read ahead. |
| A volume's index was asked only when a pass reached it, which took three requests in turn. | It is asked while reading ahead. |

They were measured only together. Sending narrow readers by stripe too was a mistake: they left the replica that had fetched ahead for them.

## Measurements

On an idle machine of 32 cores, with SeaweedFS and all disks in memory. Ten minutes were shortened to 35 s, in which about 1.2 GiB reach the store. Narrow readers still went by stripe.

    go run ./bench/swarm -harrowgate "$PWD/bin/harrowgate" -meters -gateways 1000000 -edges 4 -workers 4 -rate 200000 \
        -disk-budget 2GiB -archive s3 -store-delay 30ms -away 35s -length 47s

| what | target | result | |
|---|---|---|---|
| The consumer is away | no write waits; an exact audit | 11,000,000 writes, none repeated, in both runs | met |
| Writes' p99 meanwhile | within 10 ms of a run with the consumer | 44 and 39 ms, against 25 in one run of 20 s | missed |
| The consumer returns | 2,000,000 records/s | 1,510,000, 1,590,000 and 1,420,000 | missed |
| Writes' p99 meanwhile | up by under 50 ms | up by 182 and 83 ms | missed |
| Bytes fetched for each one stored | 1.2 | 1.33, 1.19 and 1.16, with what was read ahead beyond | met in two of three |
| One meter's record | 0.5 MB | 0.43 and 0.60 MB | met in one of two |
| `-returning 10000` | all in 10 s | 8.8 s, and half in 5.1 s, once | met |
| Thirty days of volumes, as a made-up list | 2 MB of state | 7,543 take 1.24 MB | met |

The run with returning gateways ended before its audit: an edge dropped a write, which the swarm then took for an error. No profile of the return has been taken, so what limits it is not known. It lasts only 3 to 5 s, so its start weighs much.

## What remains

1. **The missed targets,** beginning with a profile of the return. A store that hangs for 60 s has not been timed on an idle machine, nor a first answer with thirty days of volumes.
2. **Giving a lost volume up** is [built](giving-up-lost-records.md).
3. **An index that is lost together with some of its entries.** The error's cursor skips the intact entries too, and says that it may. Giving up loses only the others.
4. **Holds** are never narrowed.
5. **Discards** are [remembered in greater numbers](bugs/discards-were-refused-for-a-month.md).
6. **A salvage across a hole** is [built](bugs/salvage-refused-a-hole-above-the-archive.md).
7. **A second backup's volumes of two histories** are [told apart](bugs/second-backup-took-another-historys-volume.md).
8. **The real backup process in the simulator.** A model plays it, with the product's volumes and rule of pruning. The real one has the seeded tests of `internal/backup`.

## The rules as built

### From the disks to the store, and back

1. The backup stores a volume, and the primary logs an **offer** with its label. The label has the head's key, so every replica, child and successor gets the keys with the state.
2. Each replica reads the next volume's head, and says so in its beats.
3. When unread records hold that stretch and are too many to [keep](../docs/reference/reading.md#kept-records), the primary reads the whole volume back. It checks the hash chain against its own log, and the index against the entries.
4. If a majority has read the head, it logs the **proof**, which raises the local floor. A volume that fails is dropped, and the backup copies that stretch again under new names.

The local floor stays behind the last sweep of the topics. So the ledger knows where each prefix's archived records lie, and the longest gaps between them. A listener that has had those passes the archive without a request.

### Other backups

Every backup keeps volumes of the archived entries, and copies those that it lacks through a replica. Its volumes end at other entries than the archive's, so a label may stand for a part of one.
A **relisting** replaces one proved volume by such parts. `restore`, `promote` and `archive switch` find them by listing the store, and follow the hash chain back from the old label's sum, reading each part's first and last block. Where the store has the entries and no sound volume of them, they store a new one.
The daily listing and `archive switch` read the table of each volume that replicas use, and look for the very objects that it names.

### Reading

No pass waits for the store. It reads from a cache of 256 MiB, and ends at the first part that is lacking. Its read is parked while that is fetched, for up to half a second, and is then answered `unfetched`, upon which the edge asks again. A feed never begins in the archive.

After each pass the replica fetches ahead: a wide reader's next stripes, or the blocks that the index names for a narrow one. Edges read each stripe at one backup, so only that one fetches it. A parked read holds the parts that it has gathered, so nothing can evict those.
Each store has its own 64 requests. Narrow readers go first, and neither kind may take over three quarters.

An edge tells a consumer `damaged` once two current replicas have said so.
