# Names that were made during an unfinished restore were not saved

**Found by** reading the code, by a model.

**How it showed.** A consumer began on a salvaged cluster before `restore finish`. The operator gave that cluster up, and salvaged a better disk. The second cluster lacked the name, and held no records for it. Limits that were set meanwhile were lost too.

**Cause.** A replica did not write `names.bin` while its restore was unfinished, since the file has the lost names that the finish needs.

**Fix.** It saves the new names and the directory in the same file, as a list of their own. A merge adds those, but they replace nothing and do not count as a source for the lost time. A backup copies them. A second file was rejected, since operators fetch `names.bin` from the hosts by hand.

**Tests.** `TestASecondSalvageHasTheNamesOfASuccessorThatWasNeverFinished` and `TestTheNamesOfAnUnfinishedRestoreComeBackFromItsBackupAndItsFile`.
