# `status` pointed to a salvage while a copy was about to end the stop

- **Found by:** an independent test, by a model.
- **How it showed:** A lost site's replicas had been replaced, and a third machine died while the new ones copied the log. `status` asked for that machine's disk, or a salvage. Writes went on by themselves when the copy ended, which can take hours.
- **Cause:** The choice of a remedy counted a disk that was being filled as a bad one. But a replica whose admission is committed copies from any peer, and joins without a primary.
- **Fix:** A member reports the peers whose present runs its committed roster names. If their being whole would make any disk's return needless, the remedy is to wait.
- **What failed:** Having the new replica report its own admission. It learns of that only after it has fetched a checkpoint and the log's end, so the simulator still saw the wrong advice until then.
- **Tests:** `TestStatusSaysToWaitJustIfCopyingWillEndTheStop`, which moves the death across the copy, and `TestSalvageIsNamedOnlyIfNothingLessMayWork`.
