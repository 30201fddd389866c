# Under a limit, a new name was sometimes not told *released*

- **Found by:** an independent tester (a model), on real processes.
- **How it showed:** Under a size limit, 3 of 964 new names began thousands of records in, with neither *released* nor `truncated`. The missing records had gone before the name was made.
- **Cause:** The limit passed the new position between its open and its first read, which ended the position's waiver. The floor had yet to move, so the log still served every later record. Only a read whose waiver held was told *released*.
  A reader that was `truncated` and chose to skip was not told either, in 16 of 3,316 names: the edge served its next read from memory.
- **Fix:** A read from such a position is told *released* whether or not its waiver still holds. And after `truncated`, an edge asks a current replica for that connection's next read.
- **Test:** `TestANewPositionIsToldOfEarlierReleasesWhileALimitOvertakesIt` in `internal/replica/broker`, and `TestAReaderThatSkipsAfterItWasTruncatedIsToldReleasedThoughTheFeedHasItsRecords` in `internal/edge/reads`.
- **Cost:** One more barrier and read for each skip.
