# One upgraded replica stopped a cluster of 0.5.0 that was still in format 4

- **Found by:** an independent test, by a model. No release had it.
- **How it showed:** An edge of 0.4.0 held a cluster in format 4. One replica was upgraded to 0.6.0 and became the primary. The cluster then had no primary, and could not be rolled back.
- **Cause:** This version does not serve in format 4, and took such a log for one whose cluster had stopped for its upgrade. It logged an entry of format 6 at once.
- **Fix:** It goes to the newest format that every connected replica understands, here 5. That cuts off only the nodes of 0.4.0.
- **Test:** `TestALogFromBeforeFormat5LeavesNoConnectedReplicaBehind`.
- **Still open:** If every connected replica is upgraded, as after the death of the last old one, it goes to format 6 and cuts off the edges of 0.5.0 until they are upgraded.
