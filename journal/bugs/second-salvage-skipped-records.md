# After a second salvage, a reader was told to resume too late

**Found by** an independent tester (a model).

**How it showed.** A group was salvaged from an old disk, and again from a better one. A consumer with its own cursor, which had read from the first salvage, was told to resume at the end of the better disk. It never saw the records that only that disk had.

**Cause.** Every number in a skip was taken to come from a history that had gone on from the skip's start. The first salvage's history had branched off earlier.

**Fix.** The operator's folder records each salvage: its first number, and the last that it shares. A later salvage puts those in its log, and the skip keeps them. A number from there on is answered with the earlier branch point. One from the original history is answered as before, and repeats nothing.
`salvage` also prints the lower number, for the consumers of a whole cluster, whose id changes. Restores have [a record of their own](second-restore-skipped-records.md).

**Tests.** `TestTheResumePointAfterASecondSalvageSkipsNothing` and `TestABranchInASkipOutlastsACheckpoint`.

**Cost.** A command, and two numbers for each skip in the checkpoint, both in format 4. After three or more salvages, readers of all the earlier ones go back to the lowest branch point, and may repeat records. `salvage` adds a line to the old folder's `authority/salvages.txt`, and says so if it cannot.
