# One bad message kept a client of MQTT 3.1.1 from storing any other

- **Found by:** an independent test, by a model.
- **How it showed:** MQTT.js published to a topic with a tab. None of its ten later readings was stored.
- **Cause:** That version can refuse only by closing, and the client repeats the message first on every connection.
- **Fix:** The edge leaves the message unacknowledged, serves the later ones, and closes after 2 s. Acknowledging it would lose it in silence.
- **Second fix:** A tester's program waited only for its last PUBACK, and left before the close. So a message that cannot be a repeat closes the connection at once: `TestInMQTT311NoPubAckPassesANewMessageThatIsRefused`.
- **Still open:** `mosquitto_pub -l` reconnects, and then reports success without the refused line, which 0.5.0 never did. [It sends the same packets](../mqtt-what-no-server-can-fix.md#further-limits) as a device that would otherwise store nothing more. `TestInMQTT311NoPubAckPassesARepeatThatIsRefused` is expected to fail.
- **Test:** `TestAMessageThatMQTT311CannotRefuseKeepsNoLaterOneOut` in `internal/edge/mqttconn`.
- **Cost:** The client learns of the refusal 2 s later, and goes on reconnecting until it drops the message.
