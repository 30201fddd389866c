# A second name hid a discard from an HTTPS reader

- **Found by:** an independent tester (a model), on real processes.
- **How it showed:** A reader with ten unread, discarded records got 200 in place of `truncated`, once its credential had opened another name on the prefix.
- **Cause:** An HTTPS read does not name its position, so it had the waiver of any position of its credential and prefix.
- **Fix:** Such a read passes a discard only if it starts just at the waiver's position, or at a bookmark. The ledger also lists the credential's other positions on the prefix, and the read has no waiver that one which it may have come from lacks. Callers of one credential that bring the same number to the same bookmark are [another matter](another-caller-hides-discard.md).
- **Test:** `TestAnotherNamesWaiverHidesNoDiscard` in `internal/replica/broker`.
- **Cost:** A reader of a new name that changes edges before a discard, without raising its position, is `truncated`. So is one that stands where an older name does. While any position has a waiver, each raise costs a hash and a look-up more.

**Since format 5.** A reader's cursor says which losses it has accepted. That replaces waivers and bookmarks, and waivers remain only for applying older logs. See [one cursor](../one-cursor.md). The test is now `TestANewNameHidesNoDiscardFromTheReadersOfAnother`.
