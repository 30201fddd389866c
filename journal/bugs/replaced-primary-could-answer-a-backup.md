# A replaced primary could tell a backup that it had everything

- **Found by:** reading the code, by a model.
- **How it showed:** It was not seen.
- **Cause:** A replica answered as the primary without confirming that it still was.
- **Fix:** It first waits for a quorum to answer a heartbeat, as for a barrier.
- **Test:** `TestAPrimaryThatNoQuorumHearsGivesABackupNoAnswer`.
- **Cost:** One more round trip between replicas in each round.
