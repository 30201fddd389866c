# Slow commits stopped fleet commands

- **Found by:** an independent test, by a model, which delayed each sync with `strace`.
- **How it showed:** With syncs of 1.5 or 2.2 s, each poll of an HTTPS gateway got 503 after 2 s. At 2.2 s `consume` got nothing either. Writes and ordinary commands worked. 0.5.0 does the same.
- **Cause:** An answer waited a fixed 2 s for its permit to be committed, and each retry asked for a new one. The reports of an HTTPS read had the same limit.
- **Fix:** Both now go by the slowest answer of the last minute, [as HTTPS writes do](https-writes-never-answered-on-slow-disks.md). So the first poll may still fail. While other readers wait for memory, the 2 s still hold.
- **A trap:** Expiry is judged by the permit's clock plus its whole round trip. After a long wait that would call a command expired many seconds early, so its reader is told to retry instead.
- **Rejected:** Keeping a late permit for the retry, which may come to another edge.
- **Cost:** Within a minute of a stall, a second stall is reported later than after 2 s.
- **Tests:** `TestFleetCommandsArriveThoughEveryCommitIsSlow` and `TestASlowPermitIsUsedUnlessItWouldEndACommandMuchTooEarly`.
