# Readers that waited for the store delayed readers of new records

- **Found by:** an independent test, by a model.
- **How it showed:** While the store hung, 12,000 readers asked one edge for archived commands. A new record reached a share after 0.36 s, against 0.01 s.
- **Cause:** Each of those reads held some of the edge's room for scans for half a second, and all other scans queued behind them.
- **Fix:** Once a replica has waited for the store on a client's behalf, that client's scans share a third of the room, until one is served.
- **Cost:** Beyond about 700 such readers at an edge, they take turns. Their first reads still queue with everybody's.
- **What failed:** With a pause of half a second in place of a queue, 6,000 readers needed over 2 s to finish once the store was back.
- **Test:** `TestReadersThatWaitForTheStoreLeaveRoomForOtherScans`.
