# A name that is newer than every copy held no records after a restore

**Found by** an independent tester (a model).

**How it shows.** A consumer's name is made after a backup, and every group is restored. Records that are written afterwards are released once another consumer has read them.
The first consumer's next run gets none of them, with only the notice that a new name gets.

**Cause.** Only the lost part of the log had the name.

**Fix.** Each replica saves the names in `names.bin`, beside its data folder, with the commit number that made each. It leaves the file alone while its log is older, or is unsure of its holds.
`salvage` and `restore finish` take the latest file that they can find or are given, and make the names that are newer than the survivor. Nothing is released until then: see [going back in time](../going-back-in-time.md).

**What no fix can do.** If no such file survives, every byte is as it would be had the consumer never run. `restore finish` lists the names that it has, and the operator starts any other consumer first.

**Tests.** `TestARestoredClusterGetsTheNamesThatItsReplicasRemember` and `TestFinishBringsBackTheNamesOfAFile`.

**Cost.** A small file is written when a name is made or deleted, at most ten times a second. The consumer of such a name starts at the oldest record.
