# A site that lost large packets stopped all writes

- **Found by:** an independent test, by a model.
- **How it showed:** With the primary in that site, no write was acknowledged until the link was mended, though three sound replicas were in touch.
- **Cause:** Beats and votes passed, and entries did not. Both replicas of the site held entries that the others lacked, so they won every election in turn.
- **Fix:** [Paths are judged by what they deliver](../paths-between-replicas.md), and a connection whose bytes go unacknowledged is replaced.
- **Test:** `TestASiteThatLosesLargePacketsLeadsNoMoreUntilItIsMended` in `internal/lab/sim`; `TestAnIdlePrimaryLeavesASiteThatLosesLargePackets` in `internal/replica/replicaserver`.
- **Cost:** Writes wait for 0.7 s, once.
