# Nobody could see what a subscriber in MQTT 3.1.1 had missed

- **Found by:** reading the documents, by a model.
- **How it showed:** Its position passed deleted records, and only a line in one edge's log was left.
- **Cause:** That version cannot carry the notice, so the edge did not store it.
- **Fix:** The position keeps the notice, and `consumers` shows it. So it does for a record that was too large for a client of MQTT 5, until that has been told. `harrowgate_edge_mqtt_missed_total` counts both, and expired records that could not be marked.
- **Test:** `TestTheOperatorIsToldWhatASubscriberInMQTT311HasMissed` in `test`.
