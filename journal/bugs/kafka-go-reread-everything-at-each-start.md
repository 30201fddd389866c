# A kafka-go group got all its records again at each start

- **Found by:** an independent test, by a model.
- **How it showed:** after a clean restart, 200 committed records came again.
- **Cause:** the door moved the client on with a batch without records. kafka-go takes a batch's last offset from its records, and so went on from offset 1.
- **Fix:** version 10 of Fetch, which kafka-go uses, gets no such batch. Version 4 could still get one after a batch with records, and no longer does.
- **Test:** `TestStockKafkaGroupsGetNoCommittedRecordAgainAfterARestart`.
