# Outliving the whole cluster

## The problem

The only backup was a copy of a stopped replica's folder. A trial's failover from one needed `sed` and SQL, and kept 9,033 of 30,000 acknowledged records. The same trial asked for one day's records, got 32,320 of 60,000, and exit status 0.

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

## A write at the moment of the start

A write that is sent within a round trip of a restored cluster's start is still given up as unknown. Its client cannot show that it left after that start, and [without that proof](vouchers.md#after-a-salvage) a second copy of its datagram may have run in the parent. No safe rule was found that saves it, short of asking first after every pause.
