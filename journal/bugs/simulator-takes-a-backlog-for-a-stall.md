# Open: the simulator takes an MQTT subscriber's backlog for a stall

- **Found by:** the simulator, with `-replay 740050430`.
- **How it shows:** The run fails with "mqtt1 has waited 10.05s for record ...". In those 10 s the subscriber got 168 records, with no pause over 0.19 s. With that one check taken out, the record came 1.3 s later and the run passed.
- **Cause:** The oracle is wrong. `finishMQTT` allows 10 s for the oldest record that the subscriber is owed. A size limit of 16 KiB had given the cluster the right to delete the records before that one, so they were not owed. But they were still in the log, so the edge rightly sent them first. This run's answers hold 150 bytes, or two records, and each waits for a check of the session.
- **No slowdown:** The seed passes at 78454474, also with today's timer. Records come at the same pace there, but the run differs, and few of its backlog are not owed.
- **Why it is open:** Restarting the timer at any new record was tried and undone, since later records could then hide that an earlier one is late. A narrower rule has not been tried: restart it only for a record that is new to the subscriber and older than the awaited one. That too accepts runs that fail today, so it needs an independent check.
- **Test:** `TestAnMQTTSubscriberThatReadsABacklogIsNotTakenForStalled` in `internal/lab/sim` replays the seed, and is expected to fail. It passes with a message if a change of timing gives the seed another run.
