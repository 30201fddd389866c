# A reader that is far behind

## The problem

After an overload, a consumer read 130,000 records/s from disks of 190 MB/s. An entry's verdicts are then logged megabytes after it. Memory held those of twelve million writes and none after a restart,
so each pass searched ahead for them: 1,524 bytes of disk for a record of 282.

The roofline for four backups is 760 MB/s, or 2.7 million such records a second. `bench/peers` measures it: `go run . run -peer harrowgate -workload W2 -read-rate 190` limits each replica's reads to that rate, and counts every record.

## Options

| option | outcome |
|---|---|
| Verdicts in the index's files | Chosen. The builder already decodes every entry, and the files are checked against the log. They cost about 5 bytes a write. |
| Verdicts in the entry itself | Not possible: they are known only once it has been applied. |
| Larger pieces, so that the search is a smaller share | Not built. An edge has 48 MiB for all its readers, and the distance reaches 32 MiB. |
| Equal shares of the pieces for all backups | Not built. Backups that commits need may be allowed a sixteenth of the log's rate, and the reader would wait for them. |
| Each piece to the backup that should finish it soonest | Chosen. The edge times each backup's pieces, and forgets after 2 s. |

By the rule that spares the quorum's backups, an edge put four of six pieces on one backup, and two on another.
A pass also read up to 512 KiB beyond its piece, and now judges the distance to its end.

## What failed

- The first version lost the verdicts that straddled the end of the last file. The builder trusts verdicts only if it has read everything since their entry, because only the first word on an entry counts. Each run now stores how far verdicts had come.
- Only the pieces inside a consumer's stretch were spread at first. The first and last of each stayed on one backup.

## Figures

On six cores of an overloaded machine, with one to two million records, one run each:

| | thousand records/s | after a restart | disk bytes a record | after a restart |
|---|---|---|---|---|
| before | 760 | 297 | 419 | 1,524 |
| verdicts in files, and pieces by speed | 969; 1,126 | 859; 636 | 366; 382 | 538; 908 |
| every piece of a stretch by speed | 730 | 498 | 410 | 1,039 |

The last row ran at a load average over 100, so it shows nothing either way. After a restart each replica also indexes up to 256 MiB of log again, which is a large share of so short a backlog.

On 32 cores, alternated, `go run . run -peer harrowgate -workload W2 -window 7s -read-rate 190` gave these. The backlogs were 3.2 to 8.2 million records, and every count was exact.

| | thousand records/s | just after a restart | disk bytes a record | just after a restart |
|---|---|---|---|---|
| before, `c8153e5e` | 1,276; 1,128; 1,303 | 232; 264; 247 | 383; 391; 383 | 2,116; 1,985; 2,064 |
| after, `44c363bd` | 1,195; 1,431; 1,415 | 515; 528; 510 | 359; 370; 352 | 1,299; 1,406; 1,532 |

These backlogs fit the old memory of verdicts, so the first column shows only the spreading of pieces. That gains about a tenth at the median, and the ranges overlap. No backlog of over twelve million was timed.

## Just after a restart

A replica starts without verifying its old log. It used to verify a whole segment before it gave out any entry of it. So each backup read all of the log, however the pieces were divided, and one disk's rate was the limit: 670,000 of these records a second.

| change | thousand records/s just after a restart | `bfc9fe8c`, in turn with it |
|---|---|---|
| `909a269b`, run as `6af81cfa`: the summary says where entries begin, and a segment's last entry vouches for the rest. The window was 6 s, on 16 cores beside other benchmarks. | 648; 664; 579 | 499; 494; 500 |
| `3a7e4366`, run as `99147671`: the check also takes only a quarter of the time while there are such readers. | 895; 870; 863 | 538; 562; 611 |

We had expected the first change to be enough, but the check in the background then took most of each disk. Before the restart the last row's build read 1,613, 1,544 and 1,447 thousand, and the old one 1,366, 1,662 and 1,562. Every count was exact.
Another sitting of that comparison had too short a time limit. Only one of its six runs ended, with 952 thousand for the new build.

Neither change weakens P9. A whole check already kept every good entry before a damaged one on the word of the last entry, and a disk still counts as bad until it has been checked. That can now take four times as long.

The summary grew, and no budget counts it. In a simulator story it took the space that a peer's checkpoint needed, so it is now removed in that case.

**The target of 1,000,000 is still missed just after a restart, and the disks are the limit.** They read 940 to 970 bytes for each record, which is 840 of their 950 MB/s. The reader needs 350.
By estimate the check takes 280, and indexing the last 256 MiB again 250. The indexing is a fixed amount, so a longer backlog should do better, but none was timed. Giving the check less would leave disks unproved for longer.
`TestVerdictsThatComeLateAreKnownAfterARestart` shows that a reader itself reads the log under 1.2 times.
