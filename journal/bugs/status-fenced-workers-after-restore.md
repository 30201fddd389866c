# After a restore, `status` fenced workers that nobody had replaced

- **Found by:** an independent tester (a model), on real processes.
- **How it showed:** With 50 names newer than the copy, `status --wait` ended 74 of 200 workers as fenced. No record was lost.
- **Cause:** `status` [makes the names that a restore has lost](restore-lost-a-name.md), by an open that holds the first share for nobody. If a worker had reopened the name meanwhile, that open should have been put off as late. But [a reopened share is dated in the lost history](hung-worker-fences-its-replacement.md), so it ran, and took the share.
- **Fix:** An open of a share that is held is also put off if its sender had not heard of the name's making. Ignoring every open for nobody was tried first, but an HTTPS worker may choose that holder.
- **Test:** `TestAnOperatorsLateOpenOfALostNameFencesNoWorker` in `internal/replica/broker`.
- **Cost:** None.
