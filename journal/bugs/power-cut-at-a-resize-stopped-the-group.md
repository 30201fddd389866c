# A power cut at a resize's take-over stopped the group

- **Found by:** an independent test, by a model, on real processes at `4935ae46`.
- **How it showed:** One new replica had the fork, and two had yet to copy it, when all six machines lost power. One old machine stayed down. The group had no primary, with five sound disks of six, and no command started it.
- **Cause:** The old replicas no longer knew that the fork was committed, so they lent nothing until a cold start. A new replica took the log from a peer only once that had had a primary. Commands went to the new lineup, since one of its replicas had the fork.
- **Fix:** A new replica that has the fork lends its log to its peers when their sources fail. All of that log is committed.
- **Test:** `TestAResizeEndsAfterAPowerCutAtItsForkThoughAnOldMachineStaysDown`.
- **Cost:** None.
