# Verdicts live in the log

## The problem

The replicated log is the message store, and it also holds repeats and refused writes. Only apply knows
which writes became records, and their offsets. A replica that was rebuilt from a checkpoint never applied
the older entries, yet must serve their records. So the verdicts must be as durable and as repairable as
the entries, or a consumer is one day shown a duplicate.

## Options

Only the last was built. The others were judged on paper.

| option | cost |
|---|---|
| Copy records to a second store at apply | Every payload is written twice. |
| Decide before the log | The primary would judge on uncommitted state, which a view change can undo. |
| A verdict file beside each segment | A second format to sync before each checkpoint, checksum, transfer, repair and trim in step with the log. |
| **Put them in a later entry** | About 5 bytes a record, and a reader has to look ahead. |

With the last, storage and replication know only entries and checkpoints, and everything that protects an
entry protects its verdicts.

## How it works

Applying an entry leaves its verdicts **pending**, which is replicated state and so in checkpoints. The
primary adds pending verdicts to the entries that it proposes. Applying those compares them byte for byte
with the replica's own, and drops them from pending. So verdicts are always either in the log or
recoverable from the checkpoint, and each replica checks the primary's work on every record. A reader takes
them from pending at the tail, and otherwise reads ahead.

The first design said only that a mismatch voids the command. That left a hole: the void command is still
in the log, and a reader would find it first and believe it. The state now lists voided commands, and
readers skip them. The property test logs verdicts with a flipped bit to cover this.

## Narrow prefixes

A consumer of one topic should not read the whole log. A Bloom filter for each stretch suits one topic but
not a prefix of a thousand, and a filter of path prefixes fails on `meters/20`. An exact list of each
stretch's topic numbers serves any prefix for at most 4 bytes a record, and apply can tell that a topic is
new to the stretch from its last commit number, which it has just loaded. The list is a cache in memory, so
a restarted replica scans the log from before its checkpoint.

`go test ./internal/replica/broker -run '^$' -bench Read`: 300,000 records of 256 bytes on 100,000 topics, from a log
in memory, so without the disk and its checksums. Three runs on one core of a heavily shared AMD EPYC machine.

| prefix covers | log read | millions of records passed a second |
|---|---|---|
| everything (all are delivered) | 128% | 3.2, 3.9, 4.3 |
| 100 topics | 35% | 11.8, 12.9, 13.4 |
| 1 topic | 0.4% | 65, 70, 94 |
| 1 topic, without the index | 104% | 7.0, 7.8, 9.9 |

Reading over 100% is the look-ahead, which a reader does not keep from one frame to the next.

## The floor

Two simple rules turned out wrong on paper, before they ran.

- *Release whatever named consumers have read.* An unnamed reader, or an audit, a moment behind a named one
  would be truncated while the disk stood empty. Consumed records now stay until the space is wanted.
- *A read below the floor is truncated.* A log of only keep-alives must be released, or it fills the disk,
  and then a reader of an idle cluster would be told that it had lost records. A read is truncated only if a
  record above its position was released.

Finding the oldest record that no consumer covers takes a pass over all topics. It is spread over entries,
and starts again when deleting a consumer uncovers its prefix.
