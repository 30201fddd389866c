# Catching up faster than the log grows

## The problem

On separate machines a backup fell behind under load and stayed there, with `status` saying `normal`. When the primary and one other were cut off, nothing was
committed for 27 s. The backup fetched one chunk at a time from one peer, which is no faster than the log, and was sent new entries that it had to drop.

## Choice

| option | why or why not |
|---|---|
| Larger chunks | Not built. One stream carries 45 MB/s between some machines, and the log grows by 44 at 150,000 writes/s. |
| Always take a checkpoint | The retained records must still be fetched. It is used as a short cut when a quorum needs the laggard. |
| A window of requests, on four streams to each of several peers | Chosen. Catching up, repair and checkpoint transfer share it. |

It starts with the least loaded backup, since [sparing the quorum](rebuilding.md) was right, and widens only if that one keeps it waiting. A checkpoint has one source, because no two replicas' files are the same.

A backup that was 33-35 s behind at 150,000 writes/s was in step in 4.1, 5.4 and 6.1 s, which is about seven to ten times the log's rate ([the runs](faults-at-peak.md)).
We did not time the rebuilding of an empty replica on separate machines.

## A link with little to spare

At first a backup was sent no new entries only while it lacked over 32 MiB. We capped one at 21 MB/s under a log of about 17, and paused it for 2 s, on one busy machine.

| rule | its lag, in three runs | writers' worst p99, ms |
|---|---|---|
| only by bytes | still 1.6-2.2 s after 25 s | 115, 110, 114 |
| also when 250 ms behind (`9100350`) | in step in 8, 10, 10 s | 17, 133, 16 |
| the same, beside the fault suite | 10, 8, 8 s | 8,782, 55, 33 |

Under the limit it fetched entries that were also queued for it, and the copies used up the spare quarter. The writers gained mostly from [a second change](flow-control.md) in that commit.
In the worst run the machine was starved, the view changed, and [the capped replica became primary](slow-primary.md#a-limit).

## What failed

- The new rule made ten of 600 simulator seeds hang, and the fault was older. A request counted as alive while its peer answered *any* request, so a lost one
  could wait for as long as new entries trickled in. Now only answers to earlier requests count.
- A beat can overtake entries. On a narrow link a backup took queued entries for lost, and asked again. The primary's beat now says how long entries take.

## A transfer that never ended

A source keeps two checkpoints. If it wrote two more while a peer fetched one, the peer began again, and under steady load it did so for ever. In seed 70688339 at `3cbdfa0` a replica had applied nothing after two minutes.

| option | why or why not |
|---|---|
| Keep a third file for the peer | The disk budget allows for two. Not built. |
| Go on from the newer checkpoint | Its bytes differ throughout. |
| **Put off the checkpoint that would delete it** (`a96d56b`) | The log is trimmed later meanwhile. The hold ends 1.5 s after the last chunk, and a short disk overrides it. |

That seed passes from this commit on. At first the hold began only when a chunk of the *older* checkpoint was asked for. A source that owes a checkpoint as soon as it has written one begins it before that, and
in a story with no pause between checkpoints the transfer had not ended after 20 s. Chunks of the current one now count too.

## A transfer that dropped a committed entry

A replica goes on acknowledging entries while it fetches a checkpoint. A change of view makes those unproved again, and installing the checkpoint dropped them. In seed 72962578 at `3cbdfa0` one of them was committed,
so the cluster was a copy short. This was a real loss, which [the model](model-check.md#installing-a-checkpoint) shows too.

| option | why or why not |
|---|---|
| Acknowledge nothing during a transfer | A quorum may need this replica, and entries from before the transfer have the same fault. Not built. |
| End every transfer at a change of view | An empty replica would lose its work at each trial of another primary. Not built. |
| **End it unless retention has released every unproved entry** (`10f34dc`) | It is the rule by which a transfer begins. |

That commit alone mends the seed.
