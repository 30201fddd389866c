# Readers across a split

## The problem

A split gives half of a group's gateways to a new group. Every consumer stopped when the number of groups changed, and MQTT consumers
could not read several groups at all. Each gateway's records had to stay in order for every reader, and no acknowledged commit could be lost.

## Who serves the log from before the split

| option | for | against |
|---|---|---|
| The parent, and a reader finishes it before it begins the child | No filter; numbers rise within `group` | Every reader, in every language, needs a barrier. A parent that is down holds up the child. Shares would each need their own. |
| Each side, by its present ownership | No barrier; a short cursor grows by copying one place | A reader that has not heard of the split skips records, so edges and replicas must switch in step. |
| **Each side, by the ownership that the reader knows of** | The same, and a late edge or reader is harmless | One byte in a read. The parent must hold moved records until its positions pass them. |

The first two were not built. With the third, the edge's feed needed no change: it is unfiltered, and serves only places after the split.
A door that wants a group's log as it was written, as Kafka's does, names no generation.

The price is that a record's `group`, which is part of its identity, is not always the group that served it. Calling the serving group
`group` would have kept commit numbers rising, but would have changed identities, and so doubled rows in any table that is keyed by them.

## Commits

A commit that the parent logs after the fork is missing in the child. The edge hears of the split before any later answer, so it
turns that answer into `retry_later`. Whatever a reader has been told is then true of both groups, and its state for the child is
a copy of that for the parent. Opening the position again in the child would have been simpler, but could bring back a deleted name.

## One core

Package `cursor` has the rules: how a place is inherited, how a cursor fits or folds, when it may grow, when all groups have caught up,
and whose a record is. The Go client and the HTTPS door keep their places in its `Merge`, and MQTT subscriptions grow by its `Grow` and `Inherit`.

The loops that fetch were not merged. They differ in what they are for: the Go client changes edges and reads ahead, an HTTPS call must
know every group's state before its headers, and MQTT waits for each message's PUBACK. Python has its own copy of the rules.

## MQTT consumers

The session, and so the life of a subscription's position, is in the first group. Other groups had to learn when it ends.

| option | outcome |
|---|---|
| The connection deletes the other positions, as a gateway's does | Rejected. Sessions also expire, are evicted or revoked, and a late open can follow the delete. |
| Facts in the directory | Rejected. Clients with random identifiers would leave a fact each. |
| **Name each other position after the commit that made the first, and let edges delete those whose first is gone** | Built. That test can never turn false again, so it has no race, and one rule covers every way to end. |

An idle subscription never moved its position, to spare the log. After a split it would have held the moved gateways' records for ever, so it now passes the split once.

## What was wrong at first

- **A worker that started by its name just after a split could skip records.** Its cursor grew only at its first batch. Until then it was
  the parent's named position alone, which a commit copied to the child. The simulator found it in the first 300 seeds.
- **A restore to before a split left readers stuck.** A cursor with too many groups had been taken for a mistake, and got no cursor to go on from.
  An independent test found it. Dropping the child's place would skip its gateways' records, so the remaining groups go back to it.
- Two of the fifteen planted bugs survived 120 seeds: a commit in flight at the fork, and batches read ahead across it. Each now has a story.

## The drill

The audit keeps one ledger for each log, and a moved gateway has records in two. Copying the ledger at the fork was the first idea.
But which gateways move is known beforehand, so each future group has its observer from the start, which takes only its own gateways' records.
Offsets can then only be checked to rise until the last split.

`drill growth --scale 0.1` passed its audit with 48,384 records. That was on three cores of a machine with a load above 70, where the drill itself ran 3 s late, so its latencies say nothing.
At `--scale 0.3`, under a load above 110, it passed with 144,633 records, but carried only half the writes in time and ran 20 s late. It has not run at full scale.
With readers planted to begin the child at the split, the audit failed for all three consumers.

## The rules as built

### Readers

[Reading](../docs/reference/reading.md#across-a-split) says what readers see. A group's **generation** is the number of groups that the cluster had after that group's latest split.

| rule | what it prevents | code |
|---|---|---|
| A read names the generation that its reader knows of, and gets the records that were then the group's. | A reader that has yet to hear of a split skipping the moved gateways' records. | `logread/portion.go` |
| A replica that lacks that generation does not answer. | Both sides serving one record. | `logread/query.go` |
| The feed serves no place before the split, since it is not filtered. | The same. | `reads/reader.go` |
| An edge passes on no barrier, and no answer about a position, to a reader of an older generation. | "Caught up" without the child; a commit that the child lacks. | `reads/split.go`, `edge/merging.go` |
| The first split ends each gateway's waiting read, unless it is of commands. | A listener that waits in group 0 for records which the child stores. | `reads/split.go` |
| A child's copies of commands are no loss to any reader. | `truncated` for a command that group 0 still serves. | `topiclog/losses.go` |
| A reader's state for the child is a copy of its state for the parent. | A second open, which could fence a successor or undo a deletion. | `consumer/grow.go`, `mqttconn/branches.go` |
| Answers from before the split are handed over first, and the cursor grows only then. | A gateway's records out of order; a cursor in the middle of such an answer skipping the rest. | `cursor/merge.go` |
