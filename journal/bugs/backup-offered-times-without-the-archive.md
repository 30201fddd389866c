# backup offered times that lacked archived records, and restore took them

- **Found by:** an independent test, by a model.
- **How it showed:** `backup` printed 10 s of times, of which `verify` listed one instant. `restore --replace-parent` of another exited 0, and its consumer got no record. A lost object did the same.
- **Cause:** Only `verify` took the archive into account. A restore printed one line, after it had made the cluster.
- **Fix:** [One function](../what-a-store-has.md) says what a store lacks. `backup` takes its times where `verify` does, and fails for a lost object. `restore` refuses, unless `--without-missing-records` accepts the loss.
- **Cost:** A one-off backup lists its store twice. A script that restored in spite of a lack needs the flag.
- **Test:** `TestNoCommandCallsABackupGoodThatLacksAnArchivedObject`, and the sweep in `lacks_test.go`.
