# A discard from before an upgrade could hide a later one

- **Found by:** the simulator: seed 280098553 at `efa37a7b`.
- **How it showed:** A named consumer of every topic was behind. One prefix was discarded in format 3, and another after the upgrade to format 4. The consumer passed an unread record of the second, and was told *released* in place of `truncated`.
- **Cause:** Format 3 lets a wider consumer go on past a discard, by a waiver that is one commit number. Whatever is discarded below that number later is covered too.
- **Fix:** A waiver now excuses only records from before its position was made. The rest of it counts only against the vague entry that a deletion of a wider prefix leaves, which is what a consumer that had missed nothing needs. See `waiverAsAcceptance`, and [one cursor](../one-cursor.md).
- **Test:** `TestADiscardOfFormat3HidesNoLaterOneFromAWiderConsumer` in `internal/replica/broker`.
- **Cost:** A wider consumer that has yet to pass a discard of format 3 is told `truncated` for it, as it would be for any later discard.
