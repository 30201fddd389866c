# After a third salvage, the resume point that a reader was given was itself refused

- **Found by:** an independent tester (a model).
- **How it showed:** A group was salvaged from an old disk, a better one, and then a disk of the first salvage. A reader of the second history was sent back to a number that was refused in turn, with a lower one that worked.
- **Cause:** The place where that history branched off lay within an earlier skip.
- **Fix:** `Skips.Shared` goes back until it reaches a number of this log.
- **Test:** `TestTheNumberThatAReaderIsSentBackToIsOfThisLog` in `internal/proto/wire`.
- **Cost:** None.
