# An operator's change was in no log

**Found by** an independent tester (a model).

**How it showed.** `limits` took effect after its `--timeout` had ended, and no replica logged it.

**Cause.** The line was written only after a success that the command had waited for.

**Fix.** The change is logged before it is proposed, and its outcome afterwards.

**Test.** `TestAChangeIsLoggedBeforeItCanBeCommitted` in `internal/ops/admin`.

**Cost.** One more line for each change.
