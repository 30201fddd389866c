# An edge that was added to a standby let clients return to the old cluster

- **Found by:** an independent test, by a model.
- **How it showed:** After `promote --replace-parent`, a gateway that had written through that edge went back to the old cluster, which acknowledged 7 of its next 8 writes.
- **Cause:** `add-edge` made an ordinary edge. A promotion gives the statement only to nodes that wait for it.
- **Fix:** Until the promotion, `add-edge` makes an edge that waits. It refuses a copy of the folder that has missed the promotion, whose edge would wait for good.
- **Test:** `TestAnEdgeThatIsAddedToAStandbyStopsTheParentToo`.
