# Every edge dropped its MQTT clients at once

- **Found by:** an independent test, by a model.
- **How it showed:** all three edges were cut from the primary for 2 s, while the replicas still heard it. All 12 subscribers were disconnected, and their wills were stored.
- **Cause:** an edge took another to be better whenever a backup followed a primary that it did not hear itself.
- **Fix:** it needs a replica's report of an edge that has been sound since its own trouble began.
- **Test:** `TestNoEdgeIsOutdoneWhileAllHaveLostThePrimaryAlike` in `internal/lab/sim`.
- **Cost:** none is known.
