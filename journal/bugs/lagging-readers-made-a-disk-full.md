# Readers that were away made a quarter-full disk full

- **Found by:** an independent test, by a model, in a fix that no release had.
- **How it showed:** With 24 named consumers away and records of 200 bytes, writes were refused at 25% of the budget, and still after 23 had caught up. In a unit test, empty readings were refused at 36% beside one consumer and an offline meter with one command.
- **Cause:** Each replica [set room aside](../setting-aside-readers-steps.md) as if every consumer awaited a commit for each record, and every record behind a gateway's command were a delivery at QoS 2. It estimated again only when the slowest reader or the log's end moved.
- **Fix:** Nothing is set aside. [No repair of the estimate was sound](../setting-aside-readers-steps.md#why-it-was-undone).
- **Test:** `TestReadersThatAreAwayLeaveABacklogItsRoom`.
- **Cost:** Three bugs are open again: [empty commands at QoS 2](qos2-backlog-used-up-the-reserve.md), [awaited commits of tiny records](small-commits-never-drained-full-disk.md), and [a small excess of a very small budget](reserve-passed-the-budget.md).
  The estimate also started the keeper sooner. Without it, a writer of empty records behind an unread command is told to retry for 5 to 15 ms at 80% of the budget. So `TestOneUnreadCommandAmongSmallRecordsDelaysWritesOnlyBriefly` allows 50 ms, and replaces a test that allowed none.
  `TestAConsumerDrainsFullBackupsUnderAPrimaryWithALargerBudget` required that its backups were still full after the last commit. They now give up a third checkpoint file, and have room after 3,941 of 4,000. It requires that they are full at each of the first 3,600.
