# A consumer of a wider prefix passed over discarded records

- **Found by:** an independent tester (a model).
- **How it showed:** After `topics --delete meters/7/ --discard`, the manual's loops and `examples/consumer` went on without 50 unread records, and committed. The manual promises an error.
- **Cause:** A discard gave every wider position a waiver, whether or not its reader had chosen to skip. The only sign was a flag, which was also set for readers that had missed nothing.
- **Fix:** Format 4 gives no such waiver, so the reader is `truncated` at the first discarded record that is its own. Two faults behind that were mended too: a reader that skips could not pass a discard beyond an earlier waiver, and a waiver said *released* to a reader that had passed it.
- **Test:** `TestADiscardStopsOnlyTheWiderConsumersThatMissedItsRecords` and `TestAReaderThatSkipsPassesADiscardBeyondItsWaiver` in `internal/replica/broker`, and `TestAfterADiscardConsumersStopUnlessTheySkip` in `test`. The last replaces a test that required the old rule. The simulator's oracle now lets a wider consumer be truncated, and no longer lets it pass a record that was committed and discarded while it read.
- **Cost:** Format 4. A discard stops a lagging consumer until it is told to skip. A kept record from before a position was made, and discarded later, is still told only as *released*.

**Since format 5.** A reader's cursor says which losses it has accepted. That replaces waivers and bookmarks, and waivers remain only for applying older logs. See [one cursor](../one-cursor.md).
