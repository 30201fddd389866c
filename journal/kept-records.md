# Unread records that cost only their own bytes

## The problem

The floor stopped at the lowest named position, and at any record that no named position covered. The install guide's own
`echo hello | publish test/1` was such a record, so following the guide filled the disk and stopped every write. So did a named consumer of a quiet
topic that stayed away. A reader was `truncated` when *any* topic's record above its position had gone.

Dropping unread records by default was ruled out. Whatever holds them instead must be as safe as the log, or they vanish as disks are replaced.

## Options

Only the last was built. The others failed on paper.

| option | why not |
|---|---|
| Let the floor ignore a position whose topics are quiet, or have the primary advance it | It mends only the absent consumer with nothing to read. One alarm, or the guide's record, still holds the log. And the consumer comes back with its old number, and is `truncated`. |
| Each replica compacts its own old segments | A repaired or rejoining replica fetches entries by op and checks them against a chain of checksums. Compacted segments break the chain, and differ between replicas. |
| Put the records in the checkpoint | Safe for free, but they are then in memory and rewritten with every checkpoint. An eighth of a 400 GiB budget cannot be. |
| A file of kept records beside the log, chosen by a log command | The first design. It needs its own checksums, scrub, repair, transfer before rejoining, salvage, and a rule for when a disk is whole: a second store, to be proved again. |
| **Copy the records to the end of the log** | They are ordinary entries, so all of that already protects them. The price is copying them again whenever the floor comes round. |

The price is bounded by the limit. Copying starts when the log is half the budget, and kept records may take an eighth, so at worst a quarter of
what the log carries is copies. With a few stray records it is nothing.

Two things had to come with it. **Release is by topic**, and final: a sweep raises each topic's own floor, so a `keep` command is right however late it
runs, since all that it can get wrong is to hold records that are no longer wanted. And **`truncated` is by prefix**, from a crit-bit tree whose forks
sum up the topics beneath them. Knowing each topic's first and last record is not enough to say which record went last, so the state also remembers the 16,384
longest silences between two records of a topic. Elsewhere it errs towards `truncated`.

The primary samples a stretch before it copies. If the unread records would not fit anyway, as with a busy consumer that has stopped, it copies nothing.

## Is it safe?

The simulator's oracle decides for itself which records may be released, from the named positions alone, and requires every other from every replica and
from a salvaged cluster. A quarter of the seeds have stray records and absent consumers on disks of 48 or 96 KiB. In 2,000 seeds records were copied 3,970 times
and copied again 1,283 times. `go run ./internal/lab/sim/planted unread:` plants twelve bugs, and all are caught.

Two more were planted, and at first missed:

- *A new copy of several parcels lacks the last.* On such small disks a parcel held one record and none was ever merged. Parcels now have at least 256 bytes, and it is one of the twelve.
- *A late `keep` replaces part of a parcel.* A primary has one step under way at a time, so the system never makes such a command. The guard stays, with a test of its own.

On real processes, `go test ./test -run UnreadRecordsOutlive` follows the install guide, writes 20 times a 16 MiB budget with strays and an absent consumer, replaces
all five disks in turn, kills all five replicas, and reads every such record from each. It fails if the disk is ever full.

It did fail, and we blamed the keeper's pace. A trace showed the floor rising on time, and the files staying: the log was released every 0.6 s, and the test writes half the
budget in that time. Starting at half the budget had only used up the slack. The log is now also released after each checkpoint.

## What it costs

The sweep took 14% of a core on the apply lane with 30,000 gateways' positions, going over 200,000 topics a second whatever was written. It now goes at an eighth of that pace,
or four times in each quarter of the budget if that is more.

The groups of `bench/readers/narrow.toml` were drilled on `harrowgate up --disk-budget 512MiB` with ideal links, at 150,900 writes/s, with 20 stray records a second from about half time on.
All 600 were read back in each of three runs.

| seconds that the 32 processors waited for their host | writers' p99 in two 10 s windows before the copying, ms | in three with it |
|---|---|---|
| 1 | 8.8, 8.6 | 9.0, 8.3, 8.4 |
| 63 | 10.6, 9.6 | 9.6, 12.4, 9.9 |
| 583 | 18.7, 24.3 | 51.2, 32.8, 27.6 |

Only the first run is quiet enough to show what the copying costs.

## A round of tidying that was lost

Two of a million seeds (400132 and 671238) ended with a full disk that never recovered. Records had been kept while their consumer was away, and it had since read them.
Their release started a round of tidying, whose first read of the log failed. The keeper counted the round as made, and with writes refused no later release came to start another.
So released copies filled nearly all the room for kept records, and one stray record held the log. A step whose read or commit fails is now made again.

## A survey that saw half

`TestExhaustedBudget` failed once in many runs: a full cluster took a write after a restart, though nothing had been read. The logs showed that it really had room again, as one segment had been trimmed.
The primary had been copying a log in which every record was unread, which the survey exists to prevent. The copies made the disk full early, and their originals' release then gave room back.

A sample began at a random commit number. It counted the records after that, and the bytes of the whole entry. So a dense log looked half empty, which is just what fits.
Now only the sampled share of an entry counts. In 24 runs of that test each, the primary copied up to 2 MiB of a 16 MiB budget in 18 before the change, and nothing after it.
The test was not changed.

That uncovered an error the other way. Samples were spread evenly over commit numbers, which favours stretches of small records. In one seed of 550,000 (376868), records that fitted seemed not to, at every try, and the disk stayed full.
The two errors do not cost the same: a wrong no stops every write, and a wrong yes only wastes some copying. So samples are now spread by bytes, and the records must seem half as large again as the room. In 48 more runs of that test, nothing was copied.
