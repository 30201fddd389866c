# Reading several groups, and dividing a prefix

## Where the groups are merged

| option | |
|---|---|
| At the edge, on one connection | One edge and one TCP stream would carry every group, and a stopped group's queue would share a connection with the others. |
| **At the client, with a connection for each group** | Chosen. Each connection is today's consumer unchanged, with its retries, stretches and choice of edge. |

HTTPS has no client library, so there the edge merges. Its headers must say which groups are missing before any line is sent, so the first records
wait up to half a second for a group that the edge does not yet know to have stopped.

A client finds out how many groups there are by being refused: the edge sends their number before the error that stops an older client. That costs one handshake at a
first start, and leaves every byte on a cluster of one group as it was. A longer greeting would have needed a new protocol name for readers.

## A cursor is a number for each group

The design called for a history beside each number. Since [a commit number names its own history](restored-disks.md), the cluster's id is enough.
A recompiled program that stores `Through` would compile and be wrong on several groups, so the library refuses it unless it says that it uses cursors.

## Two rules that pull against each other

A new name must exist in every group before its reader gets records, or a group that lacks it could release what the owner takes to be held. Yet a stopped group
must hold up only its own records, even when the reader restarts. Finding the position in every group that answers proves nothing about the one that does not: an earlier first run may have
ended half-way. So once all groups have it, the client tells each of them, and one such mark lets a later run go on. Taking "it has been advanced" for the mark
would fail for a reader whose only commits were in the stopped group.

Commits have the same tension. To wait for every group would stall the documented loop at its commit, and to fail would end it. So a commit waits two seconds for a group, which then catches up in the
background. The cost is repeats for a reader that keeps no cursor of its own, and never a gap. `Flush` is for the end of a run.

## Shares

- **Filtered at the replicas.** An edge's feed is by prefix, so a share served from it would pull the whole prefix through every edge that has a worker. Shares wait at a replica instead, where those at the log's end share a pass.
- **Each position holds the whole prefix.** Retention is by topic, and a topic may have writers in several shares. So a record stays until the slowest share has passed it, and retention needs no change.
- **The fence is a random number, not a commit number.** One value then serves in every group, and fits an HTTPS parameter. A replica that lags does not know a new holder, so an edge believes `fenced` only from a replica that has passed a fresh barrier.
- **Reads are fenced too**, not only commits. Otherwise two workers would both process new records until the first one's next commit.
- **Another number of shares is refused.** To divide again by itself, from the slowest old position, would let two sets of workers fence each other for ever and repeat records each time.

Shares divide the workers' load, and multiply the replicas'. For 1,000,000 records of 256 bytes, in two runs on a busy machine, the replicas read 604 and 620 MB for one reader, in 2.4 and 2.6 s of processor time.
For four shares they read 4,193 and 3,320 MB, in 6.3 and 5.3 s, and the slowest worker took 2.6 and 2.4 s where the one reader took 1.5 and 1.7. Each share examines the whole log, and the stretches in which a reader
catches up never join a convoy. That explains four times the reading, and the rest is not traced. So shares gain only when the workers are the limit.

Two workers that start on one share in the same instant can each win some groups, and then both stop. That is safe, and a restart of either settles it. To order them by the first group's word would let that group hold up all the others.
