# A name that is newer than every copy held no records after a restore

**Found by** an independent tester (a model). It is fixed for a restore of `data/`. It is **open** if whole machines are put back or lost, and for a salvage of the only group.

**How it shows.** A consumer's name is made after a backup, and every group is restored. Records that are written afterwards are released once another consumer has read them.
The first consumer's next run gets none of them, with only the notice that a new name gets.

**Cause.** Only the lost part of the log had the name.

**Fix.** Each replica saves the names in `names.bin`, beside its data folder, with the commit number that made each. It leaves the file alone while its log is older, or is unsure of its holds.
`status` takes the latest file of any replica, makes the names whose numbers the log has skipped, and only then [ends the doubt](restored-group-lacked-a-name.md). A name that was made or deleted after the restore is left so.
A primary reports its doubt from the moment it proposes it. Before, a register that was told in that moment could end the doubt unseen.

**Why the rest is open.** There nothing that survives has the name: every byte is as it would be had the consumer never run. Only a cluster that never released a record again could be right in both cases.
A `names.bin` beside a survivor is seldom newer than its data, so `salvage` does not read it. A name that is made in the moment before all replicas are lost may not have reached the file.

**Tests.** `TestARestoredClusterGetsTheNamesThatItsReplicasRemember` and `TestTheRegisterAloneEndsNoDoubtOfAClusterThatHasLostNames`. `TestARolledBackClusterHasTheNamesThatWereMadeSince` is expected to fail.

**Cost.** A small file is written when a name is made or deleted, at most ten times a second. The consumer of such a name starts at the oldest record.
