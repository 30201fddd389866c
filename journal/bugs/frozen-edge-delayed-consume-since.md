# A frozen edge delayed `consume --since 1h` by 9 s

- **Found by:** an independent test, by a model.
- **How it showed:** With the first edge paused, the command took 8.6 s. Version 0.5.0 took 0.1 s, since it did not ask for the cluster's date.
- **Cause:** The call for the date tried the edges one by one, and gave each a third of the timeout for its handshake. So did `--until` and `--last`.
- **Fix:** It dials another edge every 200 ms, and uses the first that shakes hands.
- **Test:** `TestAFrozenEdgeDoesNotDelayAReadFromSoLongAgo`.
