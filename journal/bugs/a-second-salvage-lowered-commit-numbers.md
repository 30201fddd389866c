# A second salvage gave lower commit numbers than the first

**Found by** an independent test, by a model.

**How it showed.** With one clock 30 s wrong, a second salvage or restore numbered new commands days below earlier ones. A device that remembers its last number ignored them all.

**Cause.** A salvage skipped to 60 days after the date. A cluster that had been salvaged once was that far ahead already, so it had no margin left.

**Fix.** The 60 days now come on top of the highest number that anything knows: the survivor, the backup, each `names.bin`, nodes that still answer, and every earlier real salvage.
A salvage follows the records in earlier successors' folders, and adds its own there, since the next may begin from any of them.

**Tests.** `TestEachSalvageLeadsAllEarlierOnesBySixtyDaysOfNumbers` and `TestNumbersRiseThroughASeriesOfSalvages`.

**Cost.** Each real salvage uses up 60 days of numbers, so they stay exact in JSON for about 800 salvages. Rehearsals do not add up.
The date alone no longer orders successors.

## That fix lowered a third salvage's numbers

**Found by** another independent test, with right clocks. From a copy of the folder that lacked the records of two salvages, a third lay 60 days below the second. 0.5.0 got that right.

**Fix.** A real salvage leaves a trace of its numbers in every other place that the next one can have in common with it, and reads those first: the cluster's backups, the survivor's replica's folder, and the user's state folder. `backup` notes its store in the cluster's folder for that.

**Test.** `TestASalvageFromAnOldCopyOfTheFolderLeadsTwoThatItDoesNotKnow` has one case for each place, and one for a promotion.

**Cost.** A store that hangs delays the command by 5 s before its work. A promotion spends those waiting for its replicas anyway.

| option | why not |
|---|---|
| Go by the date again | One start with a clock that is seconds wrong puts a successor days ahead, and the next salvage has no margin. |
| A smaller margin for later salvages | The third then lies below for a shorter time, and clocks may be less wrong. Both bugs stay. |
| A larger lead from any copy of the folder | A salvage from the original then lies below a single one from a copy. |
| Let salvages' numbers rise much faster than the date's | Numbers that stay exact in JSON for 30 years leave a factor of 4. Sixty days in a second needs millions. |

## Traces that were missing

**Found by** reading the code, by a model.

- The traces were written after the new `cluster.toml`, so a killed command left a cluster without them. They now come before the step that makes a history usable. See `TestAKilledSalvageLeavesNoClusterWithoutItsTraces`.
- `salvage` reached the stores within its `--timeout`, which had run out after any salvage of over 10 s. See `TestASalvageThatOutlastsItsTimeoutLeavesATraceInTheBackup`.
- A successor keeps its parent's addresses, and its edges often outlive its replicas. They refused the old folder's credential, so they were not asked. The command now makes a credential for their cluster, and takes their highest number. That waits up to 2 s for silent hosts, beside the wait for the stores. See `TestASalvageFromAnOldCopyOfTheFolderLeadsASuccessorWhoseEdgeRuns`.

## What remains, and why

A salvage may have nothing in common with the earlier ones: another copy of the folder, another disk, another machine, no running edge, and no store that both could reach. Call it *blind*. Everything that it reads is the same as if it were the first.

Take a first salvage, whose numbers begin at N. A moment later there is a second, which knows of the first and has none of its disks. A moment after that there is a blind one.

- In run A, the first successor has started with clocks a month fast, and used numbers a month above N. In run B it has not. The second salvage reads the same in both, so in both it must begin over a month above N.
- In run C there were no earlier salvages. The blind one reads the same in B and in C, so it begins where a first one would at that moment.

To be right in B, a first salvage's numbers would have to rise by a month in every moment, and 53 bits allow only some hundreds of such steps. So no rule is right in both A and B. The rule that is right in A was kept: a wrong clock is ordinary, and a blind salvage also loses its predecessors' revocations.
0.5.0 is right in B and wrong in A. A needs no clock that is a month wrong: one that is 30 s behind the log makes a start skip up to six days.
So it is a condition of the guarantees. `TestASalvageThatHasNothingInCommonWithTwoEarlierOnesLeadsThemOnceItIsRepeated` tests the remedy.

Likewise a parent whose clock was wrong by more than the lead, after the last copy that survives, leaves the same copy as one whose clock was right. Any finite lead has such a run.

**Checked independently, by a model:** The argument holds for the command, as long as numbers keep to 53 bits and a clock may be weeks wrong. A successor that never followed its clocks would not help, since the second salvage's clock may as well be slow.
It does not hold for all of the successor's life. A client that has used the second successor brings a higher number, or its certificate. Left to try: put a salvage's first number in its signed statement, and have a successor skip ahead when a client shows it a higher one. Commands from before that visit stay too low.

## A rule that is never worse than 0.5.0's

**Tried and undone.** Begin 60 days after the date, as 0.5.0 does, unless a known number lies above that. Only then add the lead to it.
The blind salvage's test passed. But `TestNumbersRiseThroughASeriesOfSalvages` failed at its second salvage, which began 28 days of numbers below those that the first successor had used.
On real processes, four salvages in a row lay under 0.2 s of numbers apart. That is run A again, which takes only two salvages and one wrong clock, so the present rule stays.
