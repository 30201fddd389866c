# Deleting topics without a stall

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
| A deletion looked at every named position | Only if some position's prefix is longer than the deleted one. It is then still one step, and those under the prefix cost most. Replicas hold positions in different orders, so it cannot be cut up as the topics are. |
| The list of revocations is copied when it grows | Unchanged: 32 bytes for each revoked name, a few times in a million. |
| A checkpoint's capture | Unchanged: one pointer for every 32 topics, sessions and receipts. |
