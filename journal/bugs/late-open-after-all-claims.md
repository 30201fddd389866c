# Open: an older worker can fence one that used all its claims

- **Found by:** the simulator (`-moves -replay 1433` at `98ff299`).
- **How it showed:** On two groups, an old worker's open reached a group late, and took the share from its successor.
- **Cause:** Holders are ordered only within 2^20 ms. Workers that outbid each other, or one whose clock is ahead, raise their holder by up to that much, so the first holder of an older worker no longer precedes the winner's.
- **Fix:** None was built. Fewer steps would leave a worker unable to replace one whose clock was ahead. A worker could give up when it is refused in a group that it had already held, which would end most outbidding.
- **Test:** `TestAWorkerThatUsedAllItsClaimsStillFollowsAnOlderOne`, which is expected to fail.
- **Cost:** The share has no reader until a worker is started again. No record is lost.
