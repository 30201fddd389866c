# The simulator took an MQTT subscriber's backlog for a stall

- **Found by:** the simulator, with `-replay 740050430`.
- **How it showed:** The run failed with "mqtt1 has waited 10.05s for record ...". In those 10 s the subscriber got 168 records, with no pause over 0.19 s. With that one check taken out, the record came 1.3 s later and the run passed.
- **Cause:** The oracle was wrong. `finishMQTT` allowed 10 s for the oldest record that the subscriber is owed. A size limit of 16 KiB had given the cluster the right to delete the records before that one, so they were not owed. But they were still in the log, so the edge rightly sent them first. This run's answers hold 150 bytes, or two records, and each waits for a check of the session.
- **No slowdown:** The seed passes at 78454474, also with today's timer. Records come at the same pace there, but the run differs, and few of its backlog are not owed.
- **Fix:** The timer also restarts for a record that is older than the awaited one, once for each such record. So neither later records nor endless repeats hide a stall. The limit on the whole wait is unchanged.
- **What failed:** Restarting at any new record let later records hide that an earlier one was late. Counting only records that the subscriber had never had still failed seed 760013025. There a new connection was steadily sent, for 11 s and at QoS 1, records that an earlier one had had.
- **Test:** `TestOnlyANewAndOlderRecordCountsAsProgressTowardsAnAwaitedOne` in `internal/lab/sim`. It replaces a replay of the seed, which any change of timing gives another run. Both seeds passed with the fix.
