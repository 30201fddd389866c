# A resize never ended if only the primary had what a new replica lacked

- **Found by:** the simulator, in seed 840129734. An independent test, by a model, then showed it on real processes at `4935ae46`.
- **How it showed:** A new replica copied 42 entries a second while the log grew by 96. `status` said "op N is not on this disk".
- **Cause:** A follower spares the primary's network, so it left the primary after every piece. Each backup then refused, at a cost of 0.2 s. The piece also reset the count of refusals, so the follower never began again from a checkpoint.
- **Fix:** The follower remembers which sources have failed to give a piece since it was last level. It does not leave a source that works for one of those.
- **Not chosen:** Remembering each backup's oldest entry, and returning once the copy has passed it. The backups trim on meanwhile, and each return costs a round of refusals, so by arithmetic the copy stays 1.6 s behind for good. A dead backup names no oldest entry either.
- **Test:** `TestAResizeEndsThoughOnlyThePrimaryHasWhatANewReplicaLacks`, also with a dead backup.
- **Cost:** The primary sends the whole of such a catch-up.
