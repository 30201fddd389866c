# A second salvage gave lower commit numbers than the first

**Found by** an independent test, by a model.

**How it showed.** With one clock 30 s wrong, a second salvage or restore numbered new commands days below earlier ones. A device that remembers its last number ignored them all.

**Cause.** A salvage skipped to 60 days after the date. A cluster that had been salvaged once was that far ahead already, so it had no margin left.

**Fix.** The 60 days now come on top of the highest number that anything knows: the survivor, the backup, each `names.bin`, nodes that still answer, and every earlier real salvage.
A salvage follows the records in earlier successors' folders, and adds its own there, since the next may begin from any of them.

**Tests.** `TestEachSalvageLeadsAllEarlierOnesBySixtyDaysOfNumbers` and `TestNumbersRiseThroughASeriesOfSalvages`.

**Cost.** Each real salvage uses up 60 days of numbers, so they stay exact in JSON for about 800 salvages. Rehearsals do not add up.
The date alone no longer orders successors. From a copy of the folder that lacks the records of two earlier salvages, a third lies below the second.

**That is open, and 0.5.0 got it right.** An independent test showed it with right clocks. `TestASalvageFromAnOldCopyOfTheFolderLeadsTwoThatItDoesNotKnow` is expected to fail.
The third salvage sees exactly what a first one would see at that moment, so it must choose as a first one would. The second must leave the first a margin, or one wrong clock defeats it. No rule that goes by the folder and the date does both.
The margin was kept: a clock that is seconds wrong is ordinary, and a salvage that misses two successors also loses their revocations. A witness outside the folder, such as a note in the backup, would narrow the case. That was not tried.
