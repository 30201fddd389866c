# A replica on a full file system never replaced its unreadable segments

- **Found by:** an independent test, by a model, in the fix for [passing read errors](passing-read-errors-cost-sound-files.md).
- **How it showed:** With six unreadable segments of 512 KiB and 300 KiB free, a replica stayed without its old log until it was given space.
- **Cause:** An unreadable segment went only after its replacement had been stored, since the errors might pass. A replica that had restarted also stood aside for lack of room, though the replacement would take none.
- **Fix:** When mending waits for the file system, the oldest such segment is deleted first, and the next when that space has been used. Only the file system then limits the mending.
  That needs a quorum of other members whose logs have no hole and have been checked, which is more than the earlier guess asks for.
- **Tests:** `TestAReplicaOnAFullFileSystemReplacesUnreadableSegments`, the same for a running replica, and `TestUnreadableSegmentsStayWhileAnotherReplicaIsAway`.
- **Cost:** The readable parts of such a segment are fetched again too.
