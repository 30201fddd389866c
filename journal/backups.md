# Outliving the whole cluster

## The problem

The only backup was a copy of a stopped replica's folder. In a model's trial of the product, a failover from such a copy needed `sed` and SQL, and kept 9,033 of 30,000 acknowledged records. The same trial asked for one day's records, got 32,320 of 60,000, and exit status 0.

## Choices

Only the chosen options were built.

| question | options | chosen, and why |
|---|---|---|
| What is copied? | Records, as a named consumer reads them. Or the log and checkpoints, as a follower does. | The log. Records alone restore no position, tag or hold, and copying both would double the bytes. A replay then pairs writes with their verdicts itself, in about 60 lines. |
| Does a backup hold the log? | Holding never leaves a gap, but a store that is down then stops the meters. | It does not. A gap is reported, and `retention --keep-at-least` is there for those who would rather wait. |
| How is a missing object noticed? | By the names alone, which cannot show that the newest are gone. Or by a catalog. | A catalog, overwritten each second. It also spares a restart the listing of millions of objects. |
| Large objects | Multipart uploads, which leave parts behind after a crash. Or none. | Pieces of 8 MiB, each one request. |
| Which times does a checkpoint restore? | Those from its own on. | That was the first guess, and is wrong. A replica has by then deleted records that its checkpoint still retains. A base counts only from the entry that the replica had applied when it was copied. |
| Where is a standby's data? | On one machine, as after a salvage. Or on every replica's. | On each. Otherwise the first write waits until a majority has copied the whole log. |
| Who adds the seam? | One replica, from which the others fetch it. Or all. | All, from one seed, so no folder that lacks the seam is ever whole. |
| When is the statement signed? | When the standby is made. Or at its promotion. | At the promotion, or an edge that is started by mistake could stop the live cluster. |
| What does `--keep-at-least` do on a full disk? | Give way, which releases all that has been read at once. Or hold. | Hold. `--max-size` is the way to say otherwise. Log time must then go on passing on a full disk, as for an age limit. |

## What was wrong at first

- `--keep` counted back from the last time that all groups had in common. Nightly copies of several groups, with gaps between them, have no such time, and would never have been deleted.
- Five bugs were put into the copying and deleting, and the tests of faults caught four. The fifth offered a base too soon, and no test wrote while a checkpoint was copied. Now they do.
- A promotion gave its replicas 5 s to read the rest of the backup. A standby that was far behind would have lost what the store still had. It now waits while they gain.
- An independent tester (a model) found that consumers with their own cursors, and the sink, never left a dead region. They waited for every edge to name another cluster. The statement now ends that wait.

## A store that answers late, or vanishes

Independent tests, by models, showed that a request which had been given up could overwrite a newer catalog, and that an unmounted folder left holes.

| option | |
|---|---|
| Number the catalogs, never overwrite one, and read the highest | It needs nothing of the server. But 0.5.0's standbys could not follow during an upgrade, nor its backup go on after a rollback. [Built for format 7](#numbered-catalogs). |
| **Replace the catalog on a condition** | Chosen. The layout stays. A server without conditional writes is refused. One that checks the condition only when a request begins cannot be told by a probe. |
| A lock, for folders | A paused or hung writer would hold it for ever. Each writer deletes the other's unfinished file instead. |
| After a failed save, try it again with the same changes | That was the bug. A failed write now drops every unsaved change, also those of other groups, which then copy up to one round again. |

The first guess for folders was that only a new backup may make the root. That fails if the root is the mount point itself, so the writer also remembers which directory it is.

The seeded test found two mistakes in the first version of the new plans. An uncopied group had no plan if its parent's copy had a gap at the split. And a half-copied chain made a later split seem earlier than it was.
It also caught each of four bugs that were put back: a reused number of facts, changes kept after a failure, pruning that ignored a plan, and times that a salvage had cut out. Its uploads run side by side, so a seed does not repeat exactly.

## Numbered catalogs

Replacing one object on a condition failed on three kinds of store. Ceph 16 matches an ETag only without quotes, Cloudflare R2 takes one write a second for each name, and a bucket with versions got 80,000 of that object a day. Servers without conditions, on which 0.5.0 had run, were refused.
Only the chosen option was built.

| option | |
|---|---|
| Keep the one object, probe for the ETag's form, and wait at refusals | Kept only until format 7, so that 0.6.0 can take the backup back. The versions remain. |
| Number the catalogs, and create each with `If-None-Match` | It still needs conditions. And once old catalogs are deleted, a paused writer finds its next name free, and goes on to delete by a stale catalog. That takes a listing after the write anyway. |
| A lease, with a time limit | A paused process or a wrong clock breaks it. |
| **Claim a term, and list after every write** | Chosen. It needs only listings that are current, which the documents of Amazon S3, R2 and Google Cloud Storage promise. It costs a listing and a deletion more for each catalog. |

The names count down, since a bucket with versions keeps a marker for each deleted name, and a listing from the oldest would have to pass them all. For the same reason a listing first asks for only eight names. That was not measured.

The tests showed two mistakes in the first version:

- It looked for the previous edition only after the write. A store that had been set back then already had a catalog that listed lost objects. It now looks before.
- A round asked the primary, and then took the store over. A process that paused between the two replaced newer revocations with older ones. That order is now reversed.

Release 0.6.0 only warns when a standby cannot read its store, unless the error says "so upgrade it". An unknown version does not say that. So the signpost holds those words where 0.6.0 expects a date, and its parser quotes them.

## Keeping log for a backup

The first choice above, to keep none, left gaps while disks were three quarters empty.

| option | |
|---|---|
| A replicated position for the backup | An entry each second, a new format, and a second rule for giving up. Not built. |
| Each replica puts off trimming | Every replica must then hear from the backup, and a new one lacks that log. Not built. |
| **The primary raises the replicated limit on log that has been read** | Chosen. The rule that drops that limit when space is short already exists. It goes to about half the budget, since releasing and trimming lag, and writes are rationed from 80%. |

## Damage

A writer has no secret key, and reading a whole backup again costs money in a cloud. So the writer only lists the store, and `verify` leaves it a note of what reading has found.
A damaged log gets a whole new chain. A new base alone would still need the old entries that are retained, and would leave a standby stuck before the damage.

## An interrupted promotion

A replica cannot take its seam off by itself, since it cannot know whether another has started on it. So it stops and says so, and the next `promote` decides.
Saving the first run's plan and finishing that was rejected: a promotion days later would have lacked all writes since.

## A write at the moment of the start

A write that is sent within a round trip of a restored cluster's start is still given up as unknown. Its client cannot show that it left after that start, and [without that proof](vouchers.md#after-a-salvage) a second copy of its datagram may have run in the parent. No safe rule was found that saves it, short of asking first after every pause.

## A copy of the authority that is too old

A backup holds no key, so a restore takes the authority from a copy of the operator's folder. With a copy from before a rotation, `promote` succeeded, shut out every renewed gateway, and admitted the retired authority. That cannot be undone.

| option | |
|---|---|
| Put the new key in the backup | Whoever reads the bucket could then issue credentials. |
| Always refuse such a copy | If the newer copy burnt with the region, the records could never be restored. |
| **Note the trusted authorities' hashes in the catalog, and refuse unless the operator says that the newer copy is lost** | Chosen. `standby status` then fails on the day of the rotation, while the remedy is easy. |

The first version kept the hashes in a replica's memory, so a restart after the loss of the store forgot them. The test of that also showed that such a promotion printed the year 1 as its time.

## Speed

The aims are a backup at most 5 s behind at 200,000 writes/s, 10 ms more on the writes' p99, a restore at 70% of the disk's rate, and a promotion within 30 s for ten million gateways.

### On a quiet machine

`bench/swarm -rate 200000 -length 15s` ran on 32 cores, in turn without and with `-backup DIR`. Every audit passed.

| | thousand writes/s | p99, ms | behind at most, s | the backup's cores |
|---|---|---|---|---|
| without | 189; 184; 203 | 2,211; 1,474; 289 | | |
| with | 158; 200; 200 | 4,014; 48; 35 | 1.31; 1.36; 1.33 | 0.29; 0.36; 0.36 |
| without; `-gateways 1000000 -replicas 3 -length 10s` | 164; 200; 200 | 2,914; 31; 27 | | |
| with; the same | 200; 200; 200 | 264; 29; 35 | 1.35; 1.33; 1.40 | 0.38; 0.32; 0.33 |

**The lag meets its aim. The effect on the p99 is not shown.** The one edge was at its limit whenever a write cost it over 17 µs, and that varied from 14.9 to 24.9 with or without a backup.
The last two pairs of runs differ by -2 and +9 ms, which fits the aim, but two pairs of six do not show it. The runs with a backup also had later code for consumers' reads.

`go test ./internal/lab/largefleet -run '^$' -bench Backup -benchtime 1x -listening 0.2 -backup DIR` made a backup of ten million gateways in 22 s, with the code of `54ec36d9`. Its log compresses about sixfold, which a real one would not. `bench/outlive` then had one run of each way, with three replicas on one disk:

| | seconds |
|---|---|
| From the start of `promote` to the first write | **22.5** |
| `restore`, which wrote 5,503 MiB; `dd` of as many zeros | 17.0; 3.0 |
| From the start of `restore` to the first write | 53.8 |

**The promotion meets its aim. The restore misses it,** at 323 MiB/s, or 17% of this disk's 1,850. The seam needs the state, so a restore loads the checkpoint and applies all the log after it, on one core.
A restart of such a fleet does the same with less log, and takes 12 s. To go at the disk's rate, a restore would have to leave the seam to the replica's first start, which now loads and applies it all a second time. That was not built.

Two changes came from a smaller fleet of 600,000, on four cores of a shared machine:

| change | gain |
|---|---|
| Copy the log from before the checkpoint while the state loads and applies, and decode entries ahead, `cda93b68` | None was seen: 1,916 MiB took 10.4 s before and 10.5 s after. The profile then showed that neither restore had used a checkpoint, so only the decoding was tried. |
| A backup without `--follow` goes on until its checkpoint can be used, `1305259d` | It had ended 310 entries short of that, so its restore applied the whole log. |

### First runs

These reached neither that load nor that fleet. They used `bench/swarm -backup DIR` and `bench/outlive`, with a folder on the replicas' own disk.

| where | writes/s | behind: median, most | the backup's cores | p99 |
|---|---|---|---|---|
| Three cores of a shared machine, overloaded | 58,933 | 0.80 s, 1.50 s | 0.16 | 1.6 s |
| The same | 43,552 | 1.03 s, 5.66 s | 0.26 | 17 s |
| 32 cores, with 200,000 a second due | 41,657; 55,682; 78,628 | 0.72 to 0.82 s, 1.33 to 1.71 s | 0.19 to 0.27 | 26, 24, 20 s |
| The same in turn, without a backup | 40,880; 40,966; 67,860 | | | 27, 25, 22 s |

In the last two rows the machine's processors waited 229 to 502 s for their host's in each run of 40 s, so their p99 says nothing.

On the three cores, with the first row's 1.6 million writes from a fleet of a million:

| | seconds |
|---|---|
| `restore`, which wrote 501 MiB | 1.90; later 2.13, 2.09 and 2.17 |
| `dd` of the same files; of as many zeros | 1.38; 0.54 |
| `backup verify` | 0.49 |
| From the start of `restore` to the first write | 10.4 |
| From the start of `promote` to the first write | 2.3 |

So that restore ran at 28% of the disk's rate for zeros. Its only checkpoint was an early one, so it applied nearly all of the log, on one core. That is the likely limit, but no profile was taken.
Parsing entries ahead on a second core gained nothing there: 3.30, 3.00 and 2.86 s without it, and 20.2, 3.03 and 2.88 s with it. Those ten lines were not kept.

## The rules as built

### A round

At each whole second, for each group, the backup process:

1. Asks the primary how far the log is committed, and for any new revocations, names and splits. The primary first confirms that it still leads. The same call reports the backup's progress, for `status`. If the log has been quiet for 2 s, the primary first logs an entry that changes nothing, which dates the log's end.
2. Copies the new entries from a replica that is not the primary, with the follower of `internal/replica/moving`. It stores them in pieces of 8 MiB, up to eight at a time. On a slow link that falls to one piece of 1 MiB.
3. Stores the catalog. Groups that wait for that at the same time share one.

An object is stored before a catalog lists it, and deleted only after a stored catalog has ceased to. So a crash at any step leaves a whole backup, and some garbage that a later run deletes.
Each object is one request, so no partial upload remains.

### When the store fails

A request that has failed may still take effect, at any later time.

| rule | what it prevents |
|---|---|
| Each catalog has a new name, and only the newest [counts](../docs/internals/backups.md#one-writer). | A late request, or an earlier writer, setting the catalog back |
| No name of a log, a checkpoint or facts is used for two contents. The numbers of chains and facts are in a stored catalog before they are used. | A late request overwriting a newer object |
| After any failed write but a refusal, the writer drops all that it has not saved, and goes on from the stored catalog. | Listing objects that a vanished store only seemed to take |
| A request that gets 429, 503 or 409 is repeated for 10 s, and a checkpoint's for 5 minutes. The round then fails, and the writer keeps its unsaved changes. | A limit on requests costing work |
| A folder takes objects only in the directory where the writer last found its backup. | Writing beneath a mount point |
| A call fails when it has moved nothing: for 10 s before an answer, 30 s within one, and up to two minutes in an upload or a folder. A file call that hangs is abandoned. | Hanging, and giving up on a slow link |

### One writer

Each catalog is an **edition**, named `catalogs/TERM-WRITER-SERIAL`. Both numbers count down, so a listing gives the newest first. An edition with the serial 0 is an empty **claim**. Readers take the first edition that is no claim.

| to | a writer |
|---|---|
| take over, or go on after a failure | Stores a claim to a term above all that are listed, lists again, and only then reads the catalog. |
| store a catalog | Checks that its last edition is still there, stores the next, and lists. It acts on that catalog only if it is first. |
| prune | Stores the pruned catalog twice, so that a spare exists. It deletes older editions, and then the objects that neither lists. |

So either the old writer sees the claim, or the new one sees the old one's last catalog. The first name is never deleted, and no step relies on a name being free, so a paused writer can add only editions that sort after the catalog.
A writer ends when it finds another's catalog. A bare claim stops it for only 3 s, since that process may have died.
During a takeover, a reader may see one last catalog of the old writer that the new one does not go on from. All that it lists is stored, and the new writer copies those entries again.

Until the cluster is in format 7, the catalog is the one object `catalog`, as release 0.6.0 needs. It is replaced only if it is as the writer last saw it. S3 checks that with `If-Match`. In a folder, each writer deletes any other's unfinished file, compares, and renames.
At the switch, the writer gives that object the version 2 on the same condition, which ends any writer of 0.6.0. After its first edition it replaces the object with a signpost, at which 0.6.0 fails and says to upgrade.

### Chains and bases

A **chain** is an unbroken stretch of one group's log. A group gets another if it is salvaged, if it deletes entries before they are copied, or if damage is found in the copy.
A first copy begins with the entries that the group is about to delete. If it is outrun before it has any time since the backup began, its chain is a **false start**: its times can be restored, but it leaves no gap, and a whole replay begins after it.
Of several chains that have a time, a restore takes the oldest that is not damaged. A chain does not offer the times that a salvage cut out of its log. `Catalog.Plans` decides that for restores, pruning, `verify` and standbys alike.

The date falls when the replicas' clocks are set back, so a chain lists its **rises**: the stretches in which it does not, each with its longest leaps. A time belongs to one rise. A restore, a replay and pruning first find that rise, and compare dates only within it.

A **base** is a checkpoint from which a restore can begin. The log is also the message store, so a base needs the entries that were retained when it was copied, and not only those after it.
A new base is due once the log since the last one has reached both 256 MiB and four times a base's size. It is also due after six hours or a quarter of `--keep`, if the replica has written a newer checkpoint. Older bases are thinned, to at most six hours apart.
A restore can use a base only once the chain has reached the entry that was applied when the base was copied, so a backup without `--follow` goes on until then.

### A standby

A standby's node has `standby.json` in its folder. A replica then stores and applies its group's chain under the new cluster's id, and checkpoints and trims as any other. Its data folder is marked as not [whole](../docs/internals/glossary.md#replication), so it could start no cluster. It reads 4 MiB of that folder again each second, and copies damaged entries anew. `promote` takes three steps:

1. Each replica reads the rest of the backup, and then stops following. `promote` waits until one of each group has it all, however slow the link. It goes on without the rest only once the store fails, or sends nothing for 5 s.
2. `promote` carries the rest of the furthest replica's log to those that are behind: up to 4 MiB to each, and more until a majority has it all. They then add one seam, after its last entry. A damaged log gets another seam, so the one that has lost least is chosen. The outcome is saved in the operator's folder, with the nodes that have yet to be told.
3. Each node gets a new certificate, deletes `standby.json` and goes on as an ordinary one. The replicas with the seam go first, and each refuses if another promotion has taken that off. Nothing else starts until one of them has, in every group.

A replica lacks the seam if it was down, is damaged, or is behind all that the furthest one retains. It empties its folder when it starts, so `promote` sees to it that most of a group keep a copy. If too few have started with the seam, it starts only as many others as make a majority. The rest are *reserves*: they stay standbys until a majority has all of the promoted log.

If no node can have started, a second `promote` has the replicas cut the seam off their logs, and begins again at step 1. Otherwise it repeats only step 3.

After a split of the old cluster, `standby grow` takes the map from the waiting replicas, and makes the folders of one more group. That group follows its parent's chain up to the split until the backup has a chain of its own. The edges learn of it when `promote` tells them to start.

Only the certificates of step 3 carry the statement that the parent is replaced. The number of a standby's [lineup](../docs/internals/lineups.md) is ten above its parent's, and its edges are numbered from the next hundred, because the parent's later resizes and removals reach it with the log.

### Tests

    go test ./internal/backup/... -short
    go test ./internal/backup -seeds 200

They fail the store at every call in turn: without effect, with effect at once or later, by refusing, and by making it vanish. They pause each of two writers at every call. They check the whole backup after every change to it. The seeded test adds splits, resizes and salvages, and restores every time that is offered. The tests of S3 need SeaweedFS's `weed` on the `PATH`.

### Replaying by volumes

`consume --from` uses volumes to skip the entries that lack its prefix, up to the newest base. It reads every piece of a stretch whose volume is missing or damaged, as after a restart of the backup.
