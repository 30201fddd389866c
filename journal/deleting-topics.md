# Deleting topics without a stall

The waivers described here were the rule up to format 4. From format 5, [a reader's cursor](one-cursor.md) says which losses it has accepted.

## The problem

Deleting one topic among a million stalled every write for 0.7-2.4 s. The command built the table of topics and its ledger anew, since names lay in one array that other goroutines read.

## Options

| option | why or why not |
|---|---|
| Mark topics as deleted, and never free them | Simple, but deleting is the remedy when topics fill the checkpoints. Not built. |
| The primary sends one command for each slice of the topics | A new primary would not know how far the last had come. Not built. |
| **The deletion is part of the state, and each entry takes it a step further** | It survives restarts and failovers as the sweep does. A small table is still done within the one command. |

A deleted topic's number is used again. Names lie in chunks of 16 KiB, and a chunk goes with its last name. That also ended the copying of all names whenever their array grew.

With a million topics, on a busy machine, the longest entry took 2 ms when one topic was deleted. When all were, it took 7 ms at 1,024 topics an entry, so a step is now half that.
`go test ./internal/replica/broker -run '^$' -bench LongestEntry -benchtime 1x` measures it.

## The same kind

| what | now |
|---|---|
| The sweep visited up to 16,384 topics in one entry | 2,048 |
| A deletion looked at every named position | About 8,000 with each entry, or 500 that lie under the prefix. See below. |
| The list of revocations is copied when it grows | Unchanged: 32 bytes for each revoked name, a few times in a million. |
| A checkpoint's capture | Unchanged: one pointer for every 32 topics, sessions and receipts. |

## Named positions

We first left these in one step, since replicas number their positions differently after a restart, and so could not agree on where a step ends.
That cost more than we had guessed. From a cluster's 65th deletion on, the ledger merges two forgotten prefixes, and every position was then looked up in it.

Positions now also lie on 4,096 shelves, by a hash of their names, and a step takes whole shelves. The order within one does not matter, since each waiver stands alone.
A position that is made meanwhile is excused at once. With a million positions, on a busy machine, in one run each:

| deletion | longest step before | after |
|---|---|---|
| of a prefix that has no positions | 30 ms | 4 ms |
| the same, after 64 others | 1.2 s | 7 ms |
| of the prefix that has them all | 2.9 s | 15 ms |

The steps add up to 0.3 s, 0.4 s and 8 s, since shelves are not in the order of memory.
