# After a second restore, a reader was told to resume too late

**Found by** an independent tester (a model).

**How it showed.** A cluster was put back to Monday's copy, and then to Tuesday's. A reader with a position from the first restore's history was told to resume at the end of Tuesday's copy, whose last part it had never seen.

**Cause.** A bare number cannot say where its history branched, and the log that knew had been replaced.

**Fix.** Each replica lists the starts that it has served in `past.json`, beside its data folder. A primary logs those that its log has skipped, with the command of a [second salvage](second-salvage-skipped-records.md).
Sending every doubtful reader back to the oldest record was rejected: it would follow any restore of a backup that was taken with the cluster stopped.

**Test.** `TestTheResumePointAfterASecondRestoreSkipsNothing` in `test`.

**Cost.** A small file is written after each cold start. It needs format 4. It does not help if [that file is put back too on every replica](restores-that-cannot-be-told-apart.md).

**Since format 5.** The list of starts and this test are deleted. A cursor names its view, and a bare number is judged by what [each salvage records](second-salvage-skipped-records.md). See [going back in time](../going-back-in-time.md).
