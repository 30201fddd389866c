# An old edge that had missed a split stopped only group 0

- **Found by:** an independent test, by a model.
- **How it showed:** The edge was shown that its cluster had been replaced, and only then learnt of the split. It acknowledged writes to the old group 1 until it was restarted.
- **Cause:** It listed the groups and their replicas once, when it got the statement.
- **Fix:** It keeps looking for more, every 5 ms.
- **Not chosen:** Dropping all links at once. The edge would never learn of the other group, which would run on.
- **Test:** `TestTheHeraldTellsReplicasThatTheEdgeLearnsOfLater`.
