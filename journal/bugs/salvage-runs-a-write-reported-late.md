# A salvage ran a write that was reported as late

**Found by** an independent tester (a model). Fixed for a replica that kept running. For one that stopped first it cannot be, and an expiry keeps devices from acting on the write.

**How it showed.** A primary logs a timely write and is cut off. The next primary gets the repeat after its deadline and refuses it, so the client reports `ErrLate`. A salvage from the first primary's disk made the write a record.

**Cause.** A salvage keeps the survivor's last entries, since they may have been acknowledged. The old primary knew that it had not committed them, and its disk did not.

**Fix.** A primary that resigns cuts its log before the first entry with a deadline that it has not committed. So does a backup that hears it resign. Nobody has counted on those copies: a later view commits on its own quorum.
The salvage itself is unchanged, and a power cut leaves the disks as it did.

**What was tried before.** The salvage judged the deadlines of the survivor's last entries by its own time. That lost acknowledged writes after a plain power cut, and was undone.

**What remains.** The survivor stopped before it had resigned, which takes 300 ms, or it is a backup that never heard its primary again.

**Why no rule covers that.** Call a disk *sure* if a salvage from it runs the write. When the write is first acknowledged or read, some disks must be sure, or a power cut at that moment would leave no salvage that has it.
A replica becomes sure before it can learn that the write was acknowledged, and may stop there for good, unheard. The others must then either never refuse the write, or contradict that disk.
Never to refuse it, they must have bound themselves before any disk became sure, and so before anybody could see the write. If the quorum is lost between those two steps, the write has to run when the cluster returns, however late.
That brings back [late commits](write-commits-after-deadline.md) after any outage, to mend a case that needs the loss of every other disk. Having the client say "may have run" of every late write that it sent in time would take the definite answer away just as widely.

**A restore has the same fault.** Copies of every disk may hold a write that was [dropped just afterwards](snapshot-pause-reused-commit-numbers.md), as when the pause for a snapshot outlasts its deadline.
A primary acknowledges a write as soon as a quorum has stored it, and only a later entry records that. So the copies are the same, byte for byte, whether they were taken just before the last acknowledgement reached the primary or just after the client had its answer.
A start that dropped the entry would lose an acknowledged write in the second case, and after a plain power cut unless it knew the disks for copies. To record the commit before answering would only move the doubt to that record, as above.
Only something outside the copies can tell. Replicas could note each dropped entry beside `data/`, before any client is told, and a cold start could honour those notes. That was not built: snapshots of whole machines and new machines lack the notes,
and a wrong one, such as of an entry that a later view or an earlier restore did commit, would cut acknowledged writes from the log.

**Tests.** In `internal/lab/sim`: `TestASalvageDoesNotRunAWriteThatWasReportedLate`, and `TestASalvageKeepsAnAcknowledgedWriteWhoseDeadlineHasSincePassed` for the other side. `TestACommandThatASalvageStoresLateHasExpired` and `TestACommandThatARestoreStoresLateHasExpired` show the stated rule.

**Cost.** If the next primary did keep and commit those entries, a salvage of the old one lacks them, as it lacks all else that was committed after it was cut off.
