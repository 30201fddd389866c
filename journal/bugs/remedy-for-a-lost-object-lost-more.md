# The remedies for a lost object deleted intact records

- **Found by:** an independent test, by a model.
- **How it showed:** One object of about 1,050 readings was lost. The manual's `consume --name --after` moved a sink's position to the end, and its table lacked 27,079. The other remedy, `--max-age`, deletes every unread record of that age.
- **Cause:** Only a reader with a cursor of its own could pass a loss, and nothing told the cluster of it.
- **Fix:** `archive give-up` [logs just the lost span](../giving-up-lost-records.md), and every reader is told `truncated` there.
- **Cost:** A rule of format 8.
- **Test:** `TestEveryReaderGetsPastJustTheRecordsOfAnObjectThatIsGivenUp`, `TestASinkOfTwoGroupsLosesOnlyTheBlockWithAChangedByte`, `TestNothingIsGivenUpThatAReplicaOrAnotherBackupHas`, and the simulator's theme `giving-up`.
