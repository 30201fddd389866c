# One edge kept a primary that the others could not reach

- **Found by:** an independent test, by a model.
- **How it showed:** The edges of two sites could not reach the third, which had the primary. Writes through them stopped for all 30 s of the fault. With the third site's edge stopped too, they stopped for 2.2 s.
- **Cause:** A primary gave way only if no edge reached it. The other edges sent their clients to the one that did, which gateways may not know or reach.
- **Fix:** Each replica's beats say how many edges reach it. A primary with under half as many as another replica hands over after a second, and such a backup is not chosen as an heir.
- **Tests:** `TestAPrimaryThatFewEdgesReachGivesWay`, and two planted bugs.

| choice | why |
|---|---|
| Under half, and not merely fewer | With thirty edges, some one is always restarting or late, and its clients have others to go to. |
| An edge counts while its batches keep coming, even if it calls its path unfit | A primary's full link can make many edges say that, and the next primary's would too. |
| A second, where other troubles take 250 ms | Edges that have just started link to the replicas one by one. |

**Second fix.** If half of the edges or more reached the primary, it stayed for good, and a gateway that knew only the others could not write. A primary now also hands over once another replica has had more edges for 10 s without a break, which is longer than any restart. The test is `TestAPrimaryThatAnEdgeNeverReachesGivesWayToOneThatAllReach`. If each replica lacks another edge, no handover could help, and there is none.

**Third fix.** That rule at first outranked all others. An independent test, by a model, showed that the only replica which one edge reached then kept its role with a full file system, and all writes stopped. It now applies only in a calm, and to an heir that has had no trouble: `TestTheOnlyReplicaThatAllEdgesReachStillGivesWayWhenItIsStarved`.
