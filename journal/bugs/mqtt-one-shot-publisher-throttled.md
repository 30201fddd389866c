# An MQTT publisher that connected for each message was throttled

**Found by** an independent tester (a model).

**How it showed.** A loop of `mosquitto_pub` fell to ten a second.

**Cause.** Each run cost 300 ms of debt, and its write repaid 200.

**Fix.** The first write also repays an MQTT connection.

**Test.** `TestAnMQTTPublisherThatConnectsForEachMessageHasNoSpeedLimit` in `internal/edge`.

**Cost.** None.
