# A discarded command reached a new reader at an edge without a primary

- **Found by:** a review of the journal (a model), and then a script on real processes.
- **How it showed:** An edge and a backup were cut off together. Five seconds after the discard had returned, a new reader there got the command.
- **Cause:** An edge without a primary served a connection's first records without their barrier.
- **Fix:** They always wait for it. The simulator's oracle has lost its excuse for such an edge.
- **Test:** `TestWithoutAQuorumANewReaderGetsNoRecords` in `internal/edge/reads`, which replaces a test of the old rule.
- **Cost:** No new connection reads without a quorum, unless it names a replica. That cannot be kept: an edge cannot tell a cluster that is down from one that has gone on without it.
