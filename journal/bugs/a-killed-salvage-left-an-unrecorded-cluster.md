# A killed salvage left a working cluster that no folder recorded

**Found by** an independent test, by a model.

**How it showed.** `salvage` was killed at its last write. The new cluster worked, and a gateway was revoked there. A second salvage knew nothing of that cluster, and let the gateway in.
Killed at any earlier write, the command could not be run again until its folder was deleted by hand.

**Cause.** The record was written after the new `cluster.toml`.

**Fix.** A new cluster begins as `cluster.toml.incomplete`, which is renamed last, after the record and the listeners' addresses. A command that finds such a file removes the folders that it lists.
A separate marker would not do: if it outlived a finished command, a later one could delete a live cluster's data.

**Test.** `TestAKilledSalvageLeavesNoClusterAndCanBeRunAgain`.
