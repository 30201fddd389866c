# A worker was told that it was fenced, if its commit crossed the news of a restore

- **Found by:** a run of all the tests on a loaded machine. `TestAWorkerThatTookItsShareAfterTheCopyGoesOn` then failed in 12 of 96 runs, and in none of 96 with the fix.
- **How it showed:** After a restore, `Commit` in the Go client ended with `ErrFenced`, though no other worker had taken the share.
- **Cause:** A reader whose place is in the lost history opens its position again. That open was queued behind the commit, which was refused, and a reader with no open believes a refusal at once.
- **Fix:** Operations that wait get an open before them, as when [a lost open](consumer-stops-after-restore.md) is found out.
- **Test:** `TestACommitThatCrossesTheNewsOfARestoreIsNotFenced` in `internal/gateway/consumer`.
- **Cost:** One more round trip in that case.
