# Changing the log's format on a running cluster

## The problem

The first release passed over a command that it did not know. Any new command would have made old and new replicas apply one log
differently, with nothing to show for it until their digests were compared. Nearly everything planned (yielding, deadlines, retention by
topic) changes what a log means, and a cluster cannot be stopped to change it.

## Options

Only the last was built. The others were judged on paper.

| option | against |
|---|---|
| A setting in `node.toml` | Nodes' files can disagree, which is the kind of fault that had just lost a write. |
| An operator's command that turns the format on | It keeps the way back open for as long as the operator likes. But a cluster whose operator never runs it keeps the faults that format 2 mends. |
| A command in the log that says "format 2 from here" | The release would pass over that very command. |
| One flag for each feature | Every combination is a state machine to test. |
| **The format in each entry's header, raised by the primary once nobody would be left behind** | The way back closes by itself. |

The header's version byte was the one thing that the release does check. So an old replica refuses a new entry, on the wire or on its disk,
and needs no change to do so. Peers and edges show what they understand by ALPN, which the release ignores; a new first message would have been refused.

The primary waits until all replicas, not a majority, and every connected edge have understood the new format for 5 s. A majority would
turn the other two into failures. Edges count because an old one cannot say what it has heard, on which [late commands](late-commands.md) rest.

## What it costs

- The state machine keeps both sets of rules, since a log of format 1 must give the released results. A golden log and checkpoint hold it to them.
- Until the switch a new replica must write only what the release can read, checkpoints included.
- A new consumer cannot use an old edge, and a new edge cannot read from an old replica. Hence the order: replicas, edges, clients.

## How it is tested

Pinned folders show that old data opens, but not that two builds can talk. So the test builds the release from the repository's history,
and runs its Go, Python and HTTPS clients through an upgrade, a rollback and a second upgrade: 20 restarts, in about 30 s on 32 cores. A pinned copy of the
release's source would have freed it from needing the history, at the price of a second copy of the product in the tree.

A quarter of the simulator's seeds begin in format 1 and upgrade under faults. In 4,000 seeds the format rose 635 times while faults were still being injected.

## What went wrong

- The upgrade test first ran today's consumer from the start. It stopped at once, since no old edge knows its request. That is the intended error, but the order of an upgrade had not been written down.
- Format 1 has no room for tags, so edges drop them. After the switch such a gateway was told that it had no tag, and would have sent everything again. It is now told "unknown".
- A new cluster takes the format of its first primary without waiting. The simulator found that by upgrading a replica before the first entry. It is left so: start a new cluster on one version.
