# A C meter with new flash ran confirmed commands again

- **Found by:** an independent test, by a model.
- **How it showed:** After a repair, a meter rightly got none of its old commands. After a salvage, or after one write to a test cluster, it ran them all again.
- **Cause:** At a *foreign* place it jumped to the refusal's floor, which may be the oldest record. Only the highest command that this flash had run guarded against repeats. Go and Python go back to their named position.
- **Fix:** So does C. A device without a place also takes all up to its position as perhaps run. [The decision](../c-place-and-flash.md) has the rule.
- **Test:** `new_flash_runs_no_confirmed_command_after_a_salvage`, and `TestACMeterWithNewFlashRunsNoConfirmedCommandAfterASalvage` on a real cluster.
- **Cost:** One more round trip after a salvage. Commands whose confirmations the salvage has lost come again as doubtful.
