# One record stopped an MQTT subscription for good

**Found by** an independent tester (a model).

**How it showed.** Mosquitto closed its connection at a topic with a control character above U+007F. The edge closed it at a record above the client's Maximum Packet Size. The record came again at each reconnection.

**Cause.** Only topics with wildcards were passed over.

**Fix.** A record that is too large is passed over, logged and reported as a gap. At first such topics were too, but MQTT 3.1.1 cannot tell of a gap, so a command on `commands/v7/a+b` was skipped in silence. They are now delivered escaped.

**Test.** `TestRecordsThatAClientCannotTakeArePassedOver` and `TestATopicThatMQTTCannotCarryIsEscaped` in `internal/edge/mqttconn`.

**Cost.** A subscriber does not get a record that is larger than it has asked for.
