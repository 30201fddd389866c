# One bad message kept a client of MQTT 3.1.1 from storing any other

- **Found by:** an independent test, by a model.
- **How it showed:** MQTT.js published to a topic with a tab. None of its ten later readings was stored.
- **Cause:** That version can refuse only by closing, and the client repeats the message first on every connection.
- **Fix:** The edge leaves the message unacknowledged, serves the later ones, and closes after 2 s. Acknowledging it would lose it in silence.
- **Second fix:** A tester's program waited only for its last PUBACK, and left before the close. So a message that cannot be a repeat closes the connection at once: `TestInMQTT311NoPubAckPassesANewMessageThatIsRefused`.
- **Third fix:** `mosquitto_pub -l` reconnected, and then reported success without the refused line, which 0.5.0 never did. Now the newest message's acknowledgement waits until another follows: `TestInMQTT311MosquittoPubReportsNoSuccessWithoutARefusedLine` in `test`. A refusal by the cluster, as at the limit on topics, had the same two faults, and follows the same rule.
- **Not chosen:** Holding back the message itself would keep a device's latest reading out. Closing while an acknowledgement is held back would store that message again every few seconds.
- **Test:** `TestAMessageThatMQTT311CannotRefuseKeepsNoLaterOneOut` in `internal/edge/mqttconn`.
- **Fourth fix:** The third stopped a tester's Paho meter for good, as 0.5.0 did. It sent one refused status, and then waited for each reading's PUBACK. Now only a message on the refused one's topic is held back, which covers `mosquitto_pub`: `TestInMQTT311APahoMeterThatWaitsForEachReadingGoesOnAfterARefusedStatus`.
- **Fifth fix:** A client that has two other messages in flight together does not wait for each. Its newest acknowledgement is now held back on every topic, and after any refusal: `TestInMQTT311TheLastAcknowledgementOfABurstPassesNoRefusalOnAnotherTopic`. A program that waits for a whole burst then stops, as with 0.5.0. Holding back for a bounded time was not built, since it would still mislead a program without a timeout.
- **The limit:** That meter sends the same packets as a program that sends just one later message, and takes its PUBACK for all. Acknowledging misleads the second, and not doing so stops the first. The edge goes by the topic. Every acknowledgement is true, and always closing would silence that meter for good.
- **Sixth fix:** So the operator must see each refusal, and only a connection's first was logged and counted. Now one function refuses every message, and notes it: `TestInMQTT311EachRefusedMessageIsNotedOnce`.
- **Cost:** On that topic, acknowledgements come one message late until the client drops the refused one. `mosquitto_pub -l` never ends, as with 0.5.0.

**Checked independently, by a model:** By reading only. The two programs do send the same packets, so no answer serves both. But only one answer misleads. Holding back on every topic, or closing as 0.5.0 did, stops the meter and reports no false success. So the overlooked message is a choice, and new since 0.5.0, though each acknowledgement that is sent is true. Left to try: on other topics, hold the newest acknowledgement for a bounded time, which would expose the refusal to programs with a timeout.

## Holding back on every topic failed

It was built for 0.8.0, and undone. The stock Paho meter that sends one refused status and then waits for each reading's PUBACK printed nothing in 75 s, and would never send a second reading. Closing does the same to it, since it repeats the refused message first on every connection. So either turns one overlooked message into the loss of all that meter's later readings, and the meter is in the field.

A bounded hold was not built. A program without a timeout is misled when it ends, so it is no fix. A meter with a shorter timeout sends its next reading meanwhile, and from then on counts as one that does not wait, so each of its acknowledgements comes a reading late.

## No acknowledgement passes a refusal

No answer serves both programs. Each sends the refused message and one more, waits without a timeout for that one's PUBACK, and reconnects at a close. If the PUBACK ever comes, the first reports success. If it never does, the second sends no other reading. So the choice is between a wrong answer and a stop.

The edge now stops the client, as the standard has it (MQTT-3.3.5-2, and MQTT-4.6.0-2 for the order). What the earlier attempt lacked was a way out for a meter in the field. The operator now has one at the edge: `--mqtt-skip-refused` gives all the behaviour above, and the messages that the meter has kept are then stored.

- The connection still lasts 2 s after a refused repeat, so that a stuck gateway can be sent the command that mends it.
- Later messages are not stored either, since each reconnection would store them again. For the same reason, a message that may be a repeat shares no command with a later one that could fare better: the cluster may refuse it.
- An independent test, by a model, found two faults in the first version, both at the limit on topics. It kept only a connection's first message apart, and withheld earlier messages' PUBCOMPs, so a stuck client's readings were stored at each reconnection. And a later message that was already stored got its PUBREC at once, and then its PUBCOMP. That PUBREC now waits its turn: `TestInMQTT311ARepeatThatTheClusterRefusesStopsJustTheMessagesBehindIt` and `TestInMQTT311AStoredRepeatIsAcknowledgedInItsTurn`.
- When the cluster first refuses a message, the others in its command are stored, without an acknowledgement.
- **Not chosen:** Holding back only the newest acknowledgement still misleads a program that empties its spool up to each PUBACK. A key in `node.toml` would keep 0.7.0 from reading that file.
- **Cost:** By default one bad message stops a device's messages at QoS 1 and 2. A connection's first message, and each repeat, takes a commit of its own if the next has another topic.
- **Tests:** `TestInMQTT311NoAcknowledgementOnAnotherTopicHidesARefusal` in `test`, `TestInMQTT311NothingBehindARefusalIsAcknowledgedOrStored` and `TestInMQTT311JustTheMessagesBeforeARefusalAreAcknowledged`. The tests of the earlier fixes run with the flag.
