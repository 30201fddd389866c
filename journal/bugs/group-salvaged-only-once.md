# A group could be salvaged only once, and not from the backup

**Found by** an independent tester (a model).

**How it showed.** After `salvage G-I` every disk of that group was refused as another cluster's. From the documented backup it wrote no `node.toml` for the edges. With one replica still running it refused, after it had moved the others' data.

**Cause.** The new history's id was random, and nothing kept the old one. Missing files were passed over. Each data folder was checked only as it was moved.

**Fix.** All histories of a group share the first half of their id, so any copy of `cluster.toml` recognises any of them. Missing edges' files are written from `cluster.toml`. Every data folder is checked before one is touched.

**Tests.** `TestAGroupIsSalvagedFromTheBackupAndAgainFromABetterDisk` and `TestARefusedSalvageMovesNoData`.

**Cost.** Two histories of a group differ in 64 random bits, not 128. Disks from before a salvage by 0.3.0 are still refused.
