# Open: one old replica holds back the format of its own group only

- **Found by:** an independent tester (a model).
- **How it showed:** With one replica of 0.3.0 left, the other groups went to format 4 for good, and plain `status` showed no format. Rolling the edges back then stopped those groups' gateways.
- **Cause:** Each group switches once its own replicas and the edges are ready.
- **Fix:** Not yet attempted. The reference now says to leave an old replica in each group.
- **Test:** None yet.
- **Cost:** None.
