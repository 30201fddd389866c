# A full disk

## The problem

A full disk stopped everybody, and could stay full after its cause had gone.

- Positions and barriers shared 16 KiB of log a second. Two thousand listeners that committed every batch kept the queue full, and the consumer that would have freed the disk waited behind them.
- That trickle had no end. Where the file system was the limit it used up the reserve, and then no remedy could be logged.
- The sweep that releases records moves only with entries. An idle primary made four a second, and none after a minute, so with millions of topics a size limit took effect late or never.
- One gateway's junk stopped priority commands, and nothing named it.

## Who filled it

| option | why or why not |
|---|---|
| Count unread bytes for each credential | Exact, but a lookup for every write, a counter for every credential in each checkpoint, and releases would have to know each record's size. Not built. |
| Have the primary read samples of its log when space is short | No state at all. But a fast writer crosses the last tenth of a small budget in milliseconds, before the reads end. Not built. |
| **Note the sender of one byte in every so many, while applying** | A subtraction for each command, about 512 samples for the whole log, and every replica has them, so a new primary knows at once. |

A credential is refused from 80% of the budget if it holds more than a quarter of the room that is left. So one large writer stops at 80%, fifty at about 84%, and a fleet of equals at 90% as before.

## Refuse, and never queue

Anything that waits for room can stand in front of a remedy. So each position, close and barrier is first appraised against applied state, and is logged, answered from that state, or told to retry.
The reserve is used in steps, and only what moves the oldest position may use its last part.

A listener that blocks in `Commit` hears no further command. So on a full disk a commit that passes no record of its prefix succeeds without being stored. Its reader gets the same records from the older number.

## Barriers without the log

A reader needs a barrier before it is told "caught up" or "truncated", and readers are the remedy for a full disk. The primary cannot tell whom a barrier is for.

| option | why or why not |
|---|---|
| Log one in 10 s for each edge | Built first, and kept for format 2. The reader that held the log waited 10 s for each, and left its edge after 4 s. |
| A turn after 1 s for an edge whose reader has freed space | Built (`040c9f6`) and removed. That reader may need a barrier before it has anything to commit. |
| Answer from a lease on leadership | It trusts clocks, which no other promise about reads does. Not built. |
| **Answer once a quorum has followed a later beat** (`7a36dbd`) | Eight more bytes in a beat, no log, and a wait of up to two beats and a round trip. |

[The argument](../docs/internals/replication.md#barriers-without-the-log) is the one for an acknowledgement, with a beat's number in place of an op. A replica of 0.2.0 names no beat, so the rule starts with format 3.
We have no figure for this change alone: the slow readers among the 15 failing seeds at `3cbdfa0` already passed before it, since earlier fixes had changed their runs.

Its first test, of a primary that is cut off, still passed when the beat's number was one too low. `vsr/beat_test.go` now fails for that, and for counting another view, a superseded run or a run that has yet to rejoin.
The turns of format 2 had lost their test in that commit, and have it again.

## Wrong guesses

- We first refused barriers altogether near the end of the reserve. The simulator found a reader that had nothing new to commit, and so never learnt that its position had been made anew.
- We took a rebuilt replica's excess, 22 MiB under a budget of 16, for log that was trimmed late. Its log was within the budget. It had stored its history in files of four times the usual size, and recycled them for ever.
  With segments held to their size it peaks at 15 MiB.

## A request for a checkpoint that was lost

In seed 93438235, at `4ced0cf`, a disk stayed full for good with 2 kB of records retained. A full disk asks for a checkpoint once for each rise of the floor.
That request came while an older checkpoint was waiting for a stalled disk, and the older one was taken to answer it. So the log was never trimmed past that one.
A request now stands until a checkpoint covers what had been applied when it was made.

## The rules as built

### When a disk is full

A disk has two limits, and each has a reserve:

| limit | reserve | the replica is **full** |
|---|---|---|
| `disk_budget` | its last tenth | from 90% of the budget, until it is back under 87.5% |
| the file system | a tenth of the budget, or 256 MiB if that is less | while no more than that is left |

The file system's reserve is [allocated](../docs/internals/storage.md#the-reserve), so another program cannot take it. A replica allocates no more than its log's size, and deletes pieces before the log needs their room in the budget. It always keeps an eighth of the reserve.
It must hold the writes that are under way when another program takes the last free space: the clients' windows, and some tens of milliseconds of load.

Each replica says in its heartbeats how much of its reserve is used. The primary picks the majority that has most room and includes itself. The cluster is full when the fullest disk of that majority is.
Then leases are frozen, repeats are still answered, and consumers can still read. `status` gives the cause, which is `log.full_because` in JSON:

| cause | meaning |
|---|---|
| `log` | Records fill the budget. `status` names the consumer or topic that pins them. |
| `checkpoints` | Two checkpoints take over two thirds of the budget. Reading records does not help: raise the budget. |
| `file_system` | The file system is smaller than the budget, or something else has filled it. |
| `other_replicas` | This replica has room, and a majority has not. |

### What is refused

The primary answers `retry_later` to more as the disk fills:

| from | it also refuses | `log.refused` |
|---|---|---|
| 80% of the budget | The writes of **holders**: credentials that take up more of the unreleased log than a quarter of the room that is left. `log.holders` names them, from samples of the log. A priority credential must hold a quarter of the disk. | `holders` |
| full | All writes and registrations but those of priority credentials. | `all_but_priority` |
| 30% of the reserve | Closes, keep-alives, MQTT connections and changes to positions, except those of priority credentials and of readers with unread records. Consumers may still connect. Readers now need an allowance. | |
| 60% | Everything from priority credentials. | `all` |
| 70% | The connections and commits of gateways that have an unread record. They get more room than priority writes, so that they can read the last one that was stored. | |
| 80% of a file system's reserve | Consumers' connections and commits, except those of the consumer that **holds the log**: the owner of the position that has yet to pass the oldest record. | |
| 90% of a file system's reserve | Operators' changes that are not remedies. The command fails, and says why. | |
| the last sixteenth of that reserve | Everything but remedies. | |

The last three rows count only the file system, since a budget that has been lowered may be far below the log.
Leases still run while only holders are refused, so the primary logs a keep-alive for a holder that goes on asking.

The remedies are:

- A commit of the consumer that holds the log, if it moves the position over at least four times as much log as the commit itself takes, which is about 150 bytes. In the last sixteenth of the reserve, the factor is 32.
- An operator's limit on age or size, deletion of a consumer or of topics, revocation, or end of a restore. `broker.IsRemedy` lists them. A new kind of command counts as a remedy only once it is added there.

An **allowance** is the amount of log that one credential may use for connections, opens and small commits, which free nothing: 64 KiB for a consumer and 4 KiB for a gateway, or a thirty-second of the reserve if that is less.
When it is used up, an eighth of it is renewed after 2 s, then after 8 s, 32 s and so on. So a reader that restarts without end takes little, and once it is fixed it waits at most three times as long as it had been restarting.
A remedy renews its sender's allowance in full, and the end of the shortage or a new primary renews all. The consumers that do not hold the log also share one allowance, of an eighth of the reserve.

Unread records hold the log while there is no room to [keep](../docs/reference/reading.md#kept-records) them, so whoever has yet to read a kept record may be the only one who can free the disk.
Where such a reader would be refused, it can take a **turn**, and use its own allowance until the last sixteenth of a file system's reserve. Each turn is charged in full to another shared allowance, also an eighth of the reserve.
With a budget of 4 GiB that lets in about 8,000 gateways at once, and 1,000 more after each pause. While gateways' records hold the log, each that catches up passes its turn on.

The packet ids and PUBRECs of an MQTT subscriber at QoS 2 are admitted as its commits would be. A check stores them, so they do not wait behind its own messages.

### Commits of small records

A commit stays in the log until every record before it has been read, so committing after each small record makes the log grow before it can shrink.
The store therefore keeps commits and readers' other steps in [about 20 bytes each](../docs/internals/storage.md#short-frames). A client can also mark a commit as *optional*. From 30% of the reserve the primary answers that with `deferred`, unless it is a remedy, passes the last record of its prefix, or moves the position over as much log as an eighth of the reserve.
The client keeps its highest commit, reads on, and offers it again each second. `Flush` sends it as an ordinary commit, and waits for it.

Go's `CommitCursor`, Python's `commit` of a cursor on one group, `consume` and MQTT consumers do this. An ordinary commit of the consumer that holds the log is stored even beyond the budget, while the file systems have their reserve free.

### Time

Log time moves only with entries, and on a full disk the primary logs none just to move it. It counts the elapsed time in memory instead, and logs it in one entry when an age limit, the end of `--keep-at-least` or the end of a consumer's MQTT session is due, and at least each hour until then.
A new primary starts that count anew. That time does not count against leases. Counting stops while the disk is so full that the consumer of such a session could not reconnect, and an age limit then waits too.

### Releasing

Records that every named consumer has read stay readable until they take a quarter of the budget, or any write is refused for space, or a backup is full and a release would give it room. Even then, those that are younger than `retention --keep-at-least` stay.
While a [following backup](../docs/internals/backups.md) is over an eighth of the budget behind, the primary raises that quarter to five eighths of the room that checkpoints leave.
Releasing takes a pass over all topics, 2,048 with each empty entry. The primary proposes those without a pause after an operator's change, when it begins to refuse writes,
and whenever readers have passed more log than the passes would take. From 60% of the reserve, other passes get an entry every 5 s.

Copies of [unread records](../docs/reference/reading.md#kept-records) free space only once a whole segment is behind them. Within a file system's reserve they are paced, so that the log can be trimmed as they go.
There a parcel that is partly read is not copied to drop those records. They count as room for other kept ones.
In its last eighth the primary copies only from stretches that are three quarters read, or after it has counted that all the unread records in the next half a reserve of log fit, and leave a fortieth of the reserve.

### Backups

A primary hands over if its file system alone is full while a majority of the others have room, or if no edge reaches it while one reaches a backup.

A backup has **no room** once it has used about seven eighths of its budget's reserve, or half of its file system's. While a majority of the others is in step and has room, it takes no entries, and falls behind.
Otherwise it goes on, even past its budget, since remedies must be committed too. If it lacks much, it takes a checkpoint in place of those entries. It never takes an entry that its file system has no space for, counting the next checkpoint, and when it catches up it leaves the last sixteenth.

A backup whose budget is smaller than the others' says so in its heartbeats. When it is full, the primary releases what has been read, and copies as many unread records as that budget allows.
The backup cannot learn of a release from entries that it does not take. So when the primary's floor rises, it fetches a checkpoint, trims by that state's floor, and then catches up.

### Releasing for a backup

Records that every named consumer has read stay readable until they take a quarter of the budget, or a replica is short of space. Even then, those that are younger than `retention --keep-at-least` stay.
For a [following backup](../docs/internals/backups.md) that is behind, the cluster keeps read records in up to five eighths of the room that checkpoints leave.
