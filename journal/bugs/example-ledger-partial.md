# `examples/consumer` kept a partial ledger in silence

- **Found by:** an independent tester (a model).
- **How it showed:** On two groups a first run failed as it should, and the second exited 0 with 1,000 of 3,000 records.
- **Cause:** It heeded *released* only with a new ledger, and another group's batch had already saved one.
- **Fix:** It stops at any loss, in every run, unless `-partial` is given.
- **Test:** `TestALedgerThatLacksRecordsFailsInEveryRunUntilPartial` in `examples`.
- **Cost:** None.
