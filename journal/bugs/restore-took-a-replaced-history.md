# A restore took a history that had been replaced

- **Found by:** reading the code, by a model.
- **How it showed:** A backup process of 0.7.0 could go back to a salvaged group's old replicas. `restore` and standbys then took that chain, since it was the newest, and lacked all that was written since the salvage.
- **Cause:** Only the process that writes a backup had learnt to compare histories.
- **Fix:** No plan, offered time or replay uses a chain whose history an earlier chain's had replaced. Its objects stay until `--keep` passes them.
- **Test:** `TestNoRestoreTakesTheReplacedHistoryThatAnOlderProcessWentBackTo`.
