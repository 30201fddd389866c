# `restore finish` failed at an election

- **Found by:** a model, in search of why a test of `export` had once failed at that step.
- **How it showed:** While primaries were being killed, 2 of 245 runs failed with "it has no primary that answers", despite `--timeout 50s`.
- **Cause:** The command waited for each group's primary only at its start. Two later steps, which other commands share, wait for none.
- **Fix:** It begins its review again, until its timeout.
- **Test:** `TestRestoreFinishOutlastsAnElection`.
- **Not known:** Whether the test of `export` failed for this reason. Its output was not found, and the step did not fail in 128 further runs, most of them on one or two busy cores. Those tests have the step again.
