# A new name that commits before its first read is not told *released*

- **Found by:** an independent tester (a model), on real processes.
- **How it showed:** Under an age limit, 74 of 170 new Python consumers that called `commit(0)` before their first read began after released records without the word. The records had gone before the name was made.
- **Cause:** A replica says *released* to a position that has a waiver. A new position can start at or above its waiver's end, and then any advance takes the waiver away, even one that moves nothing: see `advanceConsumer`.
- **Fix:** From format 5 a position keeps [what it has accepted](../one-cursor.md) until an advance moves it.
- **Test:** `TestANewPositionThatIsCommittedBeforeItsFirstReadIsToldReleased` in `internal/replica/broker`.
- **Cost:** None.
