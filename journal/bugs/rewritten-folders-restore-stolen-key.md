# A salvage or a move put a stolen ticket key back

**Found by** an independent tester (a model).

**How it showed.** The edges' `node.toml` that a group's salvage said to install had the ticket key from before a theft, and opened a port that had been closed on the host.

**Cause.** Only `replace` brought the folder up to the hosts' settings.

**Fix.** `salvage`, `move` and `spread` call `Cluster.Adopt` too. A salvage also keeps the listeners that were edited in the old folder.

**Test.** `TestRewrittenFoldersBringBackNoKeyOrPort` in `test`.

**Cost.** None.
