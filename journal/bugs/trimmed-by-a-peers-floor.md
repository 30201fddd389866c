# A replica trimmed its log by a peer's floor

**Found by** two independent testers (models).

**How it showed.** After a restore, one beat from a replica of the abandoned history made every restored replica delete acknowledged, unread records, and go on deleting through restarts.
`status --wait` succeeded. Within one history, a backup that lagged deleted what its own state still retained, so `salvage` refused its folder.

**Cause.** Each beat carries the oldest op that its sender retains. A replica took the highest that it had heard, saved it, trimmed by it and passed it on. A restore uses ops again.

**Fix.** `vsr/retention.go`. A replica trims by its own applied floor, once the entry that raised it is synced. It works the stored value out again in each run, since 0.3.0 may have saved a peer's.
A rebuilt replica cannot turn its floor into an op without the entries, so the floors of its view's members still say where fetching begins, and nothing else.
The primary's alone was not enough: a primary that had lost its meta record asked for released entries for ever.
The same mistake made `start --without` refuse for good after one beat of an abandoned history, whose longer log it took for evidence of lost writes. The simulator found that.

**Tests.** In `internal/lab/sim`: `TestAnAbandonedHistorysFloorTrimsNobody`, `TestALaggardKeepsWhatItsOwnStateRetains` and `TestAStoredFloorIsWorkedOutAgain`.
Seeds now restore one machine at a time, or leave one out, and require that every folder which is called whole can be salvaged.

**Cost.** A replica that lags keeps more log than its peers.
