# An older worker's late open fenced its successor

- **Found by:** the simulator (`-moves -replay 1433` at `98ff299`).
- **How it showed:** On two groups, an old worker's open reached a group late, and took the share from its successor.
- **Cause:** Holders were ordered only within 2^20 ms. Workers that outbid each other, or one whose clock was ahead, raised their holder by up to that much, so the first holder of an older worker no longer preceded the winner's. Nor did that of a worker which had hung for so long.
- **Fix:** A refusal names the present holder, and the worker claims again just 1 ms after it. Since it can now outbid any holder, its opens are ordered on a half circle from format 4, which is 24 days.
  It says so in the open's `made`, which earlier versions ignore. Earlier clients keep the narrow order, since they could not get past a holder that is wholly random.
- **Test:** `TestAGroupThatIsReachedAfterTheReadingBeganKeepsALaterWorker` in `internal/gateway/consumer`, `TestALateOpenGivesWayToAFarLaterHolderIfItsSenderCanOutbidThat` in `internal/replica/broker`, and Python's `test_a_worker_replaces_one_whose_clock_was_ahead`.
- **Cost:** One more round trip for about half the workers that follow an HTTPS worker, or one that began over 24 days before. A worker that begins while a group is stopped can be fenced when that returns, if an HTTPS worker had opened the share only there.
