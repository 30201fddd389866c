# A deposed primary with a full disk opened a position that had been deleted

- **Found by:** the simulator, seed 710015770 at `49a19bd3`.
- **How it showed:** A consumer deleted its position and opened it anew. It was given the old place, and its next commit failed with "it has been deleted".
- **Cause:** On a full disk an open is answered without the log. A primary that had been deposed before the delete gave that answer from its own state.
- **Fix:** An unlogged question about where a position is now waits, like a barrier, until a quorum has confirmed the primary.
- **Cost:** One round trip among the replicas for such a question, on a full disk.
- **Test:** `TestOnlyAConfirmedPrimarySaysWhereAPositionIsOnAFullDisk`.
