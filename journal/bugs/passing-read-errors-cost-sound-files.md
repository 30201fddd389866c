# Passing read errors cost sound files

**Found by** an independent test, by a model, in the fix for [a wholly unreadable file](unreadable-sector-stopped-a-replica.md). 0.5.0 stops at any read error, and does not have this bug.

**How it showed.** Three replicas started while their segments and checkpoints gave `EIO` for 3 s. Their meta records read well. Afterwards the checkpoints were gone, there was no primary, and `salvage` found no usable log.
Errors past the first block of each newest segment left no primary even after a restart. Errors on running replicas left records unreadable until a restart.

**Cause.** The store took an unreadable block for wrong bytes, which never heal. Opening deleted such checkpoints, recorded the damage, and capped the log. A running replica dropped the entries from its index and asked only its peers for them. Short of room, it deleted their segments.

**Fix.** The store remembers which files gave read errors, and tries them again.

- Damage that opening finds beside a read error is provisional: nothing is written. The replica changes its log only once a quorum of others say that they are whole. If the blocks read first, it opens its folder anew.
- A segment that may hide a missing entry is not cut, trimmed, deleted or summarised. Its entries return to the index once they link to the entry after them.
- A truncation that cannot read where to cut ends the run, and opening decides.

**What failed.**

- Stopping at any wholly unreadable file of 64 KiB left smaller files and partial errors, and let one file hold up a cold start. Stopping at two unreadable checkpoints too let two lost sectors stop a replica.
- At first any beat counted towards that quorum. In 4 of about 2,300 simulated runs, a majority then gave up their files. Requiring a beat that echoes this run's clock, and so is no late one, ended that.
- Keeping the hidden entries beside new ones until the replica has rejoined was not built. A later segment would then no longer prove that the log had left an earlier one.

**A second bug,** found by the new simulated fault. Entries that had been fetched again led up to the head, so opening did not look at their old segment's unreadable end. That hid later entries, and the disk passed for whole without committed ones. Every unreadable end now counts.

**A bug in the fix,** found by an independent test, by a model. With the summary unreadable too, all unreadable segments stayed until the last hole was filled, so one replica held 82 MiB of a budget of 64. Segments with an unreadable middle stayed beside their copies too.
Each now goes as its part is fetched. Where its ops are unknown, a disk that is short of room goes by bytes and by the segments' order. After a rebuild that order can differ from the log's, so a segment may then go before its turn, while peers are sending the old log.

The same test found that errors which began between two reads of one start still ended the process. It now opens its folder anew: `TestReadErrorsThatBeginDuringAStartAskForAnother`.

It also found that a replica with provisional damage on a full file system never took a larger checkpoint, since such a store trims nothing. A transfer now makes the damage final, on the usual condition, and counts the space after the head. If that is too little, the replica writes a checkpoint of its own first: `TestABackupTakesALargerCheckpointThoughItStartsWithUnreadableFiles`.

An idle replica whose checkpoint had been unreadable was not whole until the next write, which a model found by reading the code. A clean pass now ends that: `TestAnIdleReplicaIsWholeOnceItsCheckpointCanBeReadAgain`. It may explain one run with intermittent errors in which `status --wait` failed, and which did not recur in 32 more.

**Cost.** An unreadable segment is no longer deleted to make room for its replacement. The budget excuses one such segment. For a full file system, see [a later fix](a-full-file-system-kept-unreadable-segments.md).

**Tests.** `retry_test.go` and `TestAMendedStretchDoesNotPassForTheEndOfTheLog` in `internal/replica/store`, `TestAClusterComesBackOnceItsStorageCanBeReadAgain`, the simulator's theme `read-errors`, and `UNREADABLE` in the Spin model.
`TestReadErrorsAtAStartChangeNoFile` replaces a test that required the stop.
