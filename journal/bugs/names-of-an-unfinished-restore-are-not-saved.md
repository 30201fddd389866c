# Names that are made during an unfinished restore are not saved

**Open.**

**Found by** reading the code, by a model.

**How it shows.** A consumer begins on a salvaged cluster before `restore finish`. The operator gives that cluster up, and salvages a better disk. The second cluster lacks the name, and holds no records for it until its consumer runs again.

**Cause.** A replica does not write `names.bin` while its restore is unfinished, since the file has the lost names that the finish needs.

**What should fix it.** Save the new names beside the lost ones, without letting that file count as a source for the lost time. That was not tried.

**Test.** `TestASecondSalvageHasTheNamesOfASuccessorThatWasNeverFinished`, which is expected to fail.
