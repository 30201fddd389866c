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
