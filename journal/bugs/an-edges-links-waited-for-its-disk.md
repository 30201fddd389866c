# An edge's links waited for its disk, and a failed save was never repeated

- **Found by:** an independent test, by a model.
- **How it showed:** An edge whose disk hung stopped serving as soon as a replica was rebuilt. One whose disk was full during rebuilds never saved the new addresses, and could not find the group after a restart.
- **Cause:** A link wrote the book while it held the book's lock, and only when an address changed.
- **Fix:** The book is written outside its lock. An edge writes it and its lineups from a goroutine of their own, which tries again each second. A replica also repeats a failed save.
- **Cost:** None.
- **Test:** `TestALinkNeverWritesTheBookAndAFailedSaveIsRepeated`.
