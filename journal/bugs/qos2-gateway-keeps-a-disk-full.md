# An MQTT gateway's UNSUBSCRIBE kept a disk full

- **Found by:** an independent review, by a model. It ran `TestAQoS2SubscriberGetsItsRecordsOnceAnotherReaderHasFreedTheDisks` with other random streams, and let the faults go on for 16 s.
- **How it showed:** On a full disk, writes were still stopped two minutes after the faults had ended. The gateway was connected, and had acknowledged its records.
- **Cause:** An UNSUBSCRIBE is stored only after the last advance of the filter's shared position. That advance freed nothing and was put off, since the session's own position for the filter held the log. The edge deleted that one early only if a *message* had been put off.
- **Fix:** On a full disk it is deleted at once, whatever the UNSUBSCRIBE waits for.
- **Figures:** It showed in 0 of 400 runs at `9cc0fc74`, and in 2 of 200 at `f76e8aa0`, which gave a gateway one delivery at a time. By reading the wait is older than that. It showed in 7 of 200 just before the fix, and in none of those after it.
- **Rejected:** An allowance for every step of a gateway that holds the log. It stalled 13 runs of 300.
- **Not mended:** In those runs the commits of QoS 2 took the log to two or three times its budget of 48 KiB.
- **Test:** `TestOnAFullDiskAnUnsubscribeThatWaitsForAnAdvanceLeavesNoPositionStanding` in `internal/edge/mqttconn`.
