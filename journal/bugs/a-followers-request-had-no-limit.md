# One request at a peer's port could fill a replica's memory

- **Found by:** an independent test, by a model.
- **How it showed:** Any spare could open the followers' route, and 1 GiB of one request took 2.3 GiB at the replica.
- **Cause:** The route gave its connection to a gob decoder, whose only limit is 8 GiB.
- **Fix:** A source reads each message's length first. It hangs up at more than 16 KiB, or at more than 16 descriptions of types. The messages that open a peer's connection have at most 256 KiB. One certificate has at most 16 connections as a follower.
- **Cost:** None.
- **Test:** `TestASourceHangsUpBeforeItReadsALongRequest`, `TestASourceReadsOnlyRequestsOfAFollowersSize`, `TestASpareHoldsOnlyAFewConnectionsAtAPeersPort`.
