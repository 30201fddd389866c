# After a restore, `status` fenced workers that nobody had replaced

- **Found by:** an independent tester (a model), on real processes.
- **How it showed:** With 50 names newer than the copy, `status --wait` ended 74 of 200 workers as fenced. No record was lost.
- **Cause:** `status` [makes the names that a restore has lost](restore-lost-a-name.md), by an open that holds the first share for nobody. If a worker had reopened the name meanwhile, that open should have been put off as late. But [a reopened share is dated in the lost history](hung-worker-fences-its-replacement.md), so it ran, and took the share.
- **Fix:** An open for nobody never takes a share of a name that exists.
- **Test:** "an operator makes the name too late" in `TestAnOpenThatARestoreHasLostUndoesNothingThatCameSince`, in `internal/replica/broker`.
- **Cost:** None.
