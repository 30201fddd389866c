# After an upgrade from 0.2.0 or 0.3.0, an auditor released a sleeping gateway's commands

- **Found by:** an independent tester (a model).
- **How it showed:** A consumer of `commands/` released a command whose gateway had not yet connected. `status --wait` asked for `restore finish`, but nothing waited for that.
- **Cause:** Version 0.2.0 never told the cluster whom it had issued with `--follow`, and 0.3.0 told it only when it could be reached.
- **Fix:** A log that passes from format 2 or 3 straight to format 5 records that its list of followers may be incomplete. Positions release nothing until a whole register has been committed. Groups other than the first hold no commands, so their primaries end the wait themselves.
- **Options:** Treating the upgrade as an unfinished restore needed no new state. But it would also have stopped age limits, made every answer about the fleet doubtful, and needed an operator's command under `up`. Logging the mark as a command would have left a gap if the primary failed just after the switch.
- **Tests:** `TestAnUpgradeWithAStopReleasesNothingUntilItIsToldOfTheRegister`, which failed without the fix, and `TestAfterAStopTheFirstGroupAwaitsTheOperatorsRegister`.
- **Cost:** An operator whose replicas run outside the folder must run `restore finish` after such an upgrade, even without followers. Otherwise the disks fill, and writes are refused.
