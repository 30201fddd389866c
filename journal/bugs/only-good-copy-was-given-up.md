# A replica with passing read errors gave up the only good copy

- **Found by:** an independent test, by a model. 0.5.0 stops at any read error, and does not have this bug.
- **How it showed:** Of three replicas, one had missed some writes and one had a corrupt sector. The third started with 3 s of read errors, and deleted its sound log. An acknowledged record was then on no disk.
- **Cause:** Provisional damage became final once a quorum of others said that their disks were whole. That is said of a disk with holes or unchecked log too.
- **Fix:** Beats tell of holes, in two spare bits. A peer with holes or unchecked log counts only if a peer with neither reaches as far. Not counting it at all would let one that has no room for old entries hold up a cold start for good.
- **Test:** `TestPassingReadErrorsDoNotCostTheOnlyGoodCopy` in `internal/lab/sim`. The three cases of the test's script pass on real processes.
- **Cost:** A cold start with a lastingly unreadable end of one log waits until a peer has checked its old log. If every peer has a hole that none can fill, it waits until the errors pass or that disk is replaced. A peer of 0.5.0 does not tell of holes.
