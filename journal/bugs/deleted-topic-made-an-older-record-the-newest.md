# After `topics --delete`, `consume --last` gave an older value as the newest

**Found by** an independent test, by a model.

**How it showed.** Gateways of two groups wrote `open` and then `closed` to one topic, and the second group released its record. After `topics --delete`, `--last` printed `open` and succeeded.

**Cause.** Each group deleted the topic by its own records. The second group's entry was the only trace of the newer one.

**Fix.** The command leaves a topic in every group while one of them keeps a record that may be older than another's last. It deletes the others by narrower prefixes, so the log needs no new command.
Remembering the time of what a deletion forgot was rejected: `--last` would then doubt every older topic under that prefix.

**Tests.** `TestDeletingTopicsDoesNotMakeAnOlderRecordTheNewest`.

**Cost.** Among many such topics, a deletion takes one command for each narrower prefix, and may need several runs.
