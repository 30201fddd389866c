# After a restore, a reader skipped records that the lost history had dropped

**Found by** an independent tester (a model). The skip is fixed. That such a write runs, though it was reported as late, is [open](salvage-runs-a-write-reported-late.md).

**How it showed.** A healthy cluster was paused for 1 s for a snapshot, with writes in flight whose deadlines were 0.5 s. They ended as late. After a restore they were records, and a reader that resumed at its `shared_through` never saw them.

**Cause.** The copies held an uncommitted entry. After the pause the primary dropped it, and the next view gave its numbers to other entries. The restore's cold start committed it, and took every number up to the end of the copies for shared.

**Fix.** Two rules, both from format 4:

- A cold start's opening says how many of the last numbers its primary did not know to be committed. The skip keeps that count, and a reader from the lost history resumes before those numbers. This needs no knowledge that the disks are copies, so it also holds for snapshots of whole machines. After a power cut nobody has a lost number, and nothing changes.
- The opening of any other view uses up the numbers that its primary has dropped for a deadline, and one more. A reader in that history is then either before the dropped entries, or beyond the copies' end, where it is refused. Without this, a reader of a quiet cluster could rest on a number that both histories had, and be told nothing.

**What was rejected.** New numbers for the uncertain entries, as in a salvage. A salvage writes a new folder, but a cold start would have to cut entries that may have been acknowledged and log them again, and a power cut between the two steps would lose them.

**What remains.** If another replica takes over and never had the entries, it gives their numbers out again. A reader that rests on one of those until the restore is not refused. That is the [limit for copies from a failover](restores-that-cannot-be-told-apart.md).

**Tests.** `TestNoReaderPassesAnEntryThatOnlyTheRestoredCopiesKept` in `internal/lab/sim` fails without either rule. `TestTheUnsureNumbersOfASkipOutlastACheckpoint` in `internal/replica/broker`.

**Cost.** If copies were taken while writes ran, or within about 250 ms of the last, a reader with a position of its own may get their last few entries twice, as after a salvage. The simulator's check of the resume point allows for exactly that. Checkpoints have a new section, `unsure`.
