# `consume --replica` went by the size of the first group

- **Found by:** an independent test, by a model.
- **How it showed:** With groups of three and five, `consume --replica 4` sometimes said that the group of five had no replica 4. With groups of five and three, it waited for its whole timeout, and then blamed the cluster.
- **Cause:** The edge checked the index in the core that holds a consumer's connection, which is group 0's whichever group it reads. So both groups refused, and the first refusal was printed, or neither did.
- **Fix:** The reading side of each group checks the index against its own replicas. It waits for a list that is newer than the request, so that a replica which a resize has just added is not refused.
- **Tests:** `TestAReadFromAReplicaThatOneGroupLacksNamesThatGroup` in `test`, and `TestAReplicaThatAResizeHasJustAddedCanBeRead` in `internal/edge/reads`.
