# Commands that arrive late

## The problem

A write is safe to delay and repeat, because the client table numbers it. Nothing else was. With one edge cut off for a while:

- A position was deleted there, deleted again elsewhere, and opened anew. When the edge returned, its old delete ran, and the consumer later read 4,064 of 8,000 records with no error.
- A revoked gateway wrote there, and the write ran when the edge returned.

The same holds for an operator's change of limits, the ending of a session, and an open that brings back a deleted position.

## Options

Only the last was built. The others were judged on paper.

| option | against |
|---|---|
| Edges drop what they have held for some seconds | It shortens the window and does not close it. An edge cannot take back what it has sent. |
| Give consumers and operators sessions | Slots for every reader, a new protocol for every client, and nothing for revocation. |
| Put each certificate's time of issue in its commands | Eight bytes on every write, and it mends only revocation. |
| **Each command says what commit number its edge had heard of** | Four to six bytes, and a needless retry now and then. |

One rule then serves all: a command does not run if something that bears on it was committed after that number. The log cannot tell which
certificate sent a command, so it answers `retry_later`, and the edge, which by then knows of the revocation, decides. Clients of the first release
get this without a change. Replicas tell edges at once of each revocation and each position made or deleted, before the answer, so an
honest command is rarely put off.

Deleted positions leave no tombstones. One of 1,024 numbers, chosen by a hash of the name, says when any such name was last deleted. Names that share one can only cause each other a retry.

## What went wrong

**The first version guarded only the way from the edge to the log.** An edge that is frozen reads a request late, when it may already have
heard of the new position. The state machine had a second guard for this, a commit number in the delete, and a unit test of it. No client ever sent one.
Two things close the gap:

- An edge dates a delete from when its connection opened, or was last answered about a position. That protects HTTPS callers and old clients, at the price of one `retry_later` on a connection that is older than the position.
- The Go and Python clients first ask when the position was made, and then delete that one.

The second looked redundant, and with it taken out 3,000 seeds still passed. It matters when two copies are late on one connection: the answer to the first
dates the second. Once the simulator sent such pairs, it caught that within 100 seeds.

A position made in format 1 has no date, and stays open to a late delete until it is made anew.
