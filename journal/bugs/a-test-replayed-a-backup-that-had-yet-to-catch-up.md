# A test replayed a backup that had yet to catch up

**Found by** CI.

**How it showed.** `TestEveryReaderGetsRecordsThatOnlyAnEncryptedArchiveHas` got 459 of 480 readings from a replay of the backup. On a quiet machine it failed in 9 runs of 15, and in 7 of 12 at 0.7.0.

**Cause.** The test was wrong. A following backup copies once a second, and the test did not wait for it. Only the last readings were missing.

**Fix.** It waits until the backup has caught up, and still requires every reading. It then passed 12 times of 12.
