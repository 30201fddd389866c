# A wider discard was hidden from the reader of a busy topic

- **Found by:** the simulator.
- **How it showed:** A named consumer of `b/0` went past an unread record that a discard of `b/` took, and was told only *released*.
- **Cause:** The topic was written to meanwhile, so it stayed, and the ledger would learn of its discarded records only from the sweep. The deletion saw no loss, and gave the position the waiver that is meant for those that missed nothing.
- **Fix:** In format 4 the deletion enters such topics in the ledger, and gives no waiver to a position that may have yet to pass one of their discarded records. What is released, and when, is unchanged.
- **Test:** `TestADeletionsWaiverHidesNoDiscardedRecordOfATopicThatStays` in `internal/replica/broker`.
- **Cost:** A rule of format 4. A deletion looks through the busy topics of each narrower position.

**Since format 5.** A reader's cursor says which losses it has accepted. That replaces waivers and bookmarks, and waivers remain only for applying older logs. See [one cursor](../one-cursor.md).
