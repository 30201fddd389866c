# Under a limit, a new name was sometimes not told *released*

- **Found by:** an independent tester (a model), on real processes.
- **How it showed:** Under a size limit, 3 of 964 new names began thousands of records in, with neither *released* nor `truncated`. The missing records had gone before the name was made.
- **Cause:** The limit passed the new position between its open and its first read, which ended the position's waiver. The floor had yet to move, so the log still served every later record. Only a read whose waiver held was told *released*.
- **Fix:** A read from such a position is told *released* whether or not its waiver still holds.
- **Test:** `TestANewPositionIsToldOfEarlierReleasesWhileALimitOvertakesIt` in `internal/replica/broker`.
- **Cost:** None.
