# Open: a discard from before an upgrade can hide a later one

- **Found by:** the simulator: seed 280098553 at `efa37a7b`.
- **How it showed:** A named consumer of every topic was behind. One prefix was discarded in format 3, and another after the upgrade to format 4. The consumer passed an unread record of the second, and was told *released* in place of `truncated`.
- **Cause:** Format 3 lets a wider consumer go on past a discard, by a waiver that is one commit number. Whatever is discarded below that number later is covered too.
- **Fix:** None was built. A position does not say whether its waiver came from that rule, or from a deletion by which it missed nothing. Withdrawing every waiver would stop consumers of the second kind. The bug ends once the consumer has passed the first discard.
- **Test:** `TestADiscardOfFormat3HidesNoLaterOneFromAWiderConsumer` in `internal/replica/broker`, which is expected to fail.
- **Cost:** None.
