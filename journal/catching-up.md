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

## The rules as built

### Catching up and repair

| what is missing | how it comes |
|---|---|
| recent entries | from the rejoined backups that have them, or else the primary |
| everything, or entries that retention has released | a peer's checkpoint, in chunks, resumed across lost connections and most view changes; then the retained entries before it |
| a damaged entry | fetched from any peer that knows it to be committed, even with no primary; or from the primary, once the log links to its view |

All three keep up to four requests at a peer, of up to 1 MiB each, and make them smaller when they queue. Where one entry is already too large for that, they make fewer.
A request whose answer has begun to arrive is not repeated while its bytes keep coming, however slow the link is. Entries come from one
peer while that is quick, and otherwise from all the backups. A checkpoint has one source, which first writes a new one if more than 32 MiB of log follow its last. One of 256 MiB or more is sent as it is, unless more than its own size follows.
The source keeps two. It puts off the one that would delete a checkpoint which is being fetched, unless its disk is short or another peer needs a new one. It then sends the rest from memory, if the checkpoint is at most 256 MiB.

A checkpoint takes the place of any entries that are not known to be the primary's, and one of those may be committed. So a transfer begins only if the log has none, or they are released or known to be wrong.
A change of view makes every entry beyond the commit unproved again, and so ends a transfer unless retention has released them all.

A backup that lacks over 32 MiB or 250 ms of the log is sent no new entries until it lacks half of that. Its fetching [yields to commits](../docs/internals/health.md#background-work). If no backup is spare it also fetches from the primary, and
if a quorum needs it and it is over 256 MiB behind it takes a checkpoint first, and the entries before that afterwards.

Fetching replicas and reading edges choose a source by one rule, in `internal/proto/balance`. Each replica announces a load, and the
least loaded is chosen. The load counts its readers, and is raised if commits depend on that replica. Backups that are not sound, and then the primary come last.

Each replica rereads its meta records, its last two checkpoints, the log after those and its retained log from the device, at up to 8 MiB/s, to find damage. Its reads shrink until each takes about 50 ms, and use a tenth of the disk's time at most. It writes a damaged meta record again. Peers cannot mend a checkpoint or released entries, so it then writes a new checkpoint. If a restart would meet that damage, it is not whole until it has. It [takes checkpoints](../docs/internals/replicas.md#checkpoints) as the log grows, and keeps the log back to the one before the last.

Replicas compare state digests at every eighth op. One that a quorum disagrees with stops.
