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
