# MQTT.js never came back after a power cut

- **Found by:** a model that tested with stock clients.
- **How it showed:** All nine MQTT.js clients stayed away for good, and their wills were stored.
- **Cause:** They reached an edge that had yet to hear from a replica, and got the CONNACK "Server unavailable". By default MQTT.js stops reconnecting at any refusal.
- **Fix:** For trouble that will pass, the edge closes the connection without a CONNACK, as both standards allow. Making the CONNECT wait would have covered only short outages. `mosquitto_pub` still fails, and `mosquitto_sub` now tries again.
- **Test:** `TestAClientThatShouldTryAgainGetsNoConnAck` in `internal/proto/mqtt`.
