# One bad message kept a client of MQTT 3.1.1 from storing any other

- **Found by:** an independent test, by a model.
- **How it showed:** MQTT.js published to a topic with a tab. None of its ten later readings was stored.
- **Cause:** That version can refuse only by closing, and the client repeats the message first on every connection.
- **Fix:** The edge leaves the message unacknowledged, serves the later ones, and closes after 2 s. Acknowledging it would lose it in silence.
- **Test:** `TestAMessageThatMQTT311CannotRefuseKeepsNoLaterOneOut` in `internal/edge/mqttconn`.
- **Cost:** The client learns of the refusal 2 s later, and goes on reconnecting until it drops the message.
