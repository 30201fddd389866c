# What a restore that leaves no trace cannot show

**Found by** reading the code, and by two independent testers (models). These are **open**.

**How it shows, and why.** A restore that copies files into `data/` is recognised. One that rolls back whole machines leaves every byte as a power cut would.

- **A QoS 2 message is acknowledged and not stored,** if it has the packet id, topic and payload of one that was unfinished in the snapshot. After a power cut the same bytes are a repeat, and must not be stored.
  Forgetting such ids at each cold start would break exactly-once in every power cut under load. [Copies of files](restored-packet-ids-swallowed-a-message.md) are not affected, and `salvage` of the snapshot forgets the ids.
- **After two restores, the second from a newer copy, the resume point is too high,** if [`past.json`](second-restore-skipped-records.md) was put back too. A lost history that continued from the newer copy, and had a power cut at the time of the first restore, gives the very same number, and there the answer is right.
  The only safe answer to both is to read everything again. Named consumers are not affected.
  A [second salvage](second-salvage-skipped-records.md) has this fault if it is made from a copy of the operator's folder that is older than the first, or follows a restore. If its disk is from before format 4, it only prints the right number.
- **Copies from a failover, from before format 3, or started with slow clocks** share numbers with the lost history, so a reader can skip records. The first kind now harms only [a reader that stopped among those numbers](snapshot-pause-reused-commit-numbers.md). To cover that one, every change of view would have to skip numbers, which would soon fill the list of 1,024 skips. `salvage` covers all three.

**Test.** `test/restore_limits_test.go` shows the first two, and `TestNoReaderPassesAnEntryOfCopiesFromAFailover` in `internal/lab/sim` shows copies from a failover. They are marked as expected to fail.
