# One upgraded replica stopped a cluster of 0.5.0 that was still in format 4

- **Found by:** an independent test, by a model. No release had it.
- **How it showed:** An edge of 0.4.0 held a cluster in format 4. One replica was upgraded to 0.6.0 and became the primary. The cluster then had no primary, and could not be rolled back.
- **Cause:** This version does not serve in format 4, and took such a log for one whose cluster had stopped for its upgrade. It logged an entry of format 6 at once.
- **Fix:** It goes to the newest format that every connected replica and edge understands, here 5. That cuts off only the nodes of 0.4.0.
- **Tests:** `TestALogFromBeforeFormat5LeavesNoConnectedReplicaBehind` and `TestALogFromBeforeFormat5LeavesNoConnectedEdgeBehind`.
- **Still open:** A primary that is elected before any edge of 0.5.0 has connected to it, as when all replicas restart at once, goes to format 6. That cuts off those edges until they are upgraded.
