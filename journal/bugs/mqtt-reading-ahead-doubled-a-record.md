# A wider filter repeated a record at QoS 2 after a reconnection

- **Found by:** the simulator.
- **How it showed:** A client changed from `a/1` to `a/+`, and reconnected while it read the backlog. Its program got a record of `a/1` again.
- **Cause:** Reading ahead stored packet ids even for records that the client had had. The next connection took those for unfinished deliveries.
- **Fix:** Such a record gets no id.
- **Test:** `TestReadingAheadGivesNoIDToARecordThatTheClientHasHad` in `internal/edge/mqttconn`.
