# A seek to the beginning ended KafkaJS

- **Found by:** an independent test, by a model.
- **How it showed:** its commit of -2 was refused, with 300 records readable.
- **Cause:** a lower commit is refused if it cannot hold all that can be read, and the log had released records.
- **Fix:** a member's -2 names no record, so it succeeds and holds what it can. A later loss is recorded.
- **Test:** `TestAKafkaMemberCanAlwaysCommitTheEarliestOffsetByItsName`.
