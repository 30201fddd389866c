# A move that was called off misled healing

- **Found by:** an independent test, by a model.
- **How it showed:** A spare was told that a replica was at the address of a move that had been called off, and never joined. Another rebuild put two replicas on one host.
- **Cause:** A replica's `node.toml` had the planned address first, and the real one under `former`. Dials try both, but offers and the rules for hosts took the first.
- **Fix:** `Book.Whereabouts` gives the former address until the book has the arrival. Offers, the rules and retired replicas use that.
- **Cost:** None.
- **Test:** `TestASpareIsToldWhereAReplicaIsAndNotWhereItWasToMove`.
