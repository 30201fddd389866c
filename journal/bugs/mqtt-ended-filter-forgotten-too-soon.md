# An older filter repeated the last record of one that had ended

- **Found by:** the simulator, with `-focus mqtt -replay 9186`.
- **How it showed:** A program at QoS 2 got a record twice on one connection, after adding a filter and giving up another.
- **Cause:** The filter that ended had sent the record. An older one that also matched it waited for the new one's backlog. By the time it came to the record, the connection had forgotten the sender.
- **Fix:** An ended subscription stays until such others have passed its last record.
- **Test:** `TestAnOlderFilterThatWaitsDoesNotRepeatTheLastRecordOfOneThatEnds` in `internal/edge/mqttconn`.
