# Leases ran out while the edges' paths lost large packets

**Found by** an independent tester (a model).

**How it showed.** For 45 s no write or keep-alive reached a primary. A newcomer then evicted a holder that had kept asking.

**Cause.** Log time stood still only if no edge was linked, and a blocked edge links again every 2 s. Each new primary also needs 4 s to be found unfit.

**Fix.** `hearsGateways` in `replica/reach.go`: a link counts if it is fit, or has carried batches for longer than a blocked one lives. While some replica is unreached, a new primary holds log time until its first batch, for at most 6 s.

**Test.** `TestNoLeaseRunsOutWhileEachPrimaryInTurnIsFoundUnfit`.

**Cost.** Leases and records can last up to 6 s longer for each such change of primary. The first 4 s of the fault still count against a lease.
