# A given names file was trusted too far

Found by an independent test, by a model.

**How it showed.** `restore finish --names` with an older replica's file brought back a consumer that the restored log had deleted. With the file of a replica whose disk had been put back, the finish passed, and a consumer of the lost time then missed records.

**Cause.** The finish added the names of every file with lower numbers, in case it was of a lost time. It also ignored a file's mark `Doubted`.

**Fix.** The finish asks the replicas which numbers the log has skipped, and takes no names from a file whose number the log has been through. A doubted file is no evidence of the lost time.

**Tests.** `TestAnOlderNamesFileRevivesNoDeletedConsumer`, `TestTheFinishFailsWithoutNamesThatAreNewerThanTheData`.

**Limit.** If no replica gives the skips, as with those of 0.5.0, the older file's names are added. That holds records, and loses none.
