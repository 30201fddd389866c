# The listing took another volume for the one that replicas read

- **Found by:** reading.
- **How it showed:** If the store had some entries twice, the loss of the copy that replicas read raised no alert. A reader met it first. If the other copy was a piece that a failed try had left, `archive switch` saw nothing to mend either.
- **Cause:** The listing asked whether any objects had the claimed entries. Replicas read only those that their labels lead to.
- **Fix:** A following backup asks each primary for its labels, reads their tables, and looks for each object by its name. It asks again before it reports a loss, since the object may have been released and pruned meanwhile. `archive switch` makes the same check.
- **Rejected:** Comparing only the heads' names, which misses a lost piece with a twin. Sending the names with each pulse: thirty days have 5,800.
- **Cost:** By the layout, a table is about a 3,000th of its volume, and all are read daily. A listing holds 8 bytes for each piece.
- **Test:** `TestTheListingMissesWhatReplicasReadThoughTheStoreHasTheEntriesTwice`.
