# The times just before the clocks were set back could not be restored

- **Found by:** an independent test, by a model.
- **How it showed:** The clocks went back 20 s, and the cluster was lost. `restore --until` refused a time that `verify` had offered.
- **Cause:** Every base's times ended at the date of the chain's last entry, though earlier entries had later dates.
- **Fix:** `Chain.Reached` adds the times that went by before a fall, and restores, replays and `verify` go by it. It leaves out those of clocks that had leapt ahead and then fell back into that leap. `restore` says when the time may have come again after the backup's end.
- **Test:** `TestTheTimesBeforeAFallStayRestorable`.
- **Cost:** None was measured. A fall into an outage of all nodes looks like corrected clocks, so the times since that outage are still refused until the date is back. A chain with known damage also keeps the old bound.
