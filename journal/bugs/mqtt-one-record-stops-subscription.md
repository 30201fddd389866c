# One record stopped an MQTT subscription for good

**Found by** an independent tester (a model).

**How it showed.** Mosquitto closed its connection at a topic with a control character above U+007F. The edge closed it at a record above the client's Maximum Packet Size. The record came again at each reconnection.

**Cause.** Only topics with wildcards were passed over.

**Fix.** Such records, and topics with noncharacters, are passed over, logged and reported as a gap.

**Test.** `TestRecordsThatAClientCannotTakeArePassedOver` in `internal/edge/mqttconn`.

**Cost.** MQTT subscribers do not get those records.
