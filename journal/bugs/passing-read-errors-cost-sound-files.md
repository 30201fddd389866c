# Passing read errors at a start cost sound files

**Found by** an independent test, by a model, in the fix for [a wholly unreadable file](unreadable-sector-stopped-a-replica.md). 0.5.0 stops at any read error, and does not have this bug.

**How it showed.** Three replicas started while their segments and checkpoints gave `EIO` for 3 s. Their meta records read well. Afterwards the checkpoints were gone, there was no primary, and `salvage` found no usable log.

**Cause.** One readable file was taken as proof that the device worked, so all the others counted as damaged. Opening deletes damaged checkpoints, and records that the log ends at the head that it found. The test for this case had been narrowed to a device that refuses every read.

**Partial fix.** A wholly unreadable file of 64 KiB or more stops the replica again, before opening changes anything. `TestADeviceThatReadsNothingKeepsItsFiles` in `internal/replica/store` has its readable meta records back.

**Cost.** One such file keeps a cold start waiting for an operator. The simulator's random faults lose sectors, but no whole files.

**Still open.** Read errors in a smaller file, or in part of a larger one, count as lasting damage. With only the small checkpoints unreadable, the same run still loses the log. `TestACheckpointThatIsOnlyUnreadableIsKept` is expected to fail.

A full fix would keep unreadable checkpoints, and record no end of the log, until peers have replaced them. It must also decide when such a disk is whole again, and keep hidden entries from returning once the replica has acted without them. It has not been built.

**A failed attempt.** Stopping also when both checkpoints are wholly unreadable saved all 2,000 records of that run. But two lost sectors do the same to small checkpoints, and must not stop a replica: `TestSeeds` and `TestResizesUnderRandomFaults` failed.

**Two more runs,** by a further independent test, by a model:

- Errors for 3 s at a start, past the first block of each replica's newest segment, left no primary even after a restart. `salvage` ended below the commit number, though every byte was on disk.
- Errors for 12 s on all running replicas left `consume` with none of 2,000 records a minute later. A restart brought them back. That was not traced, and has no test.
