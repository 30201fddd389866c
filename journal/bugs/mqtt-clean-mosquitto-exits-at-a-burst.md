# `mosquitto_sub` with a clean session exited at a burst after its link had failed

- **Found by:** an independent test, by a model.
- **How it showed:** In MQTT 5 at QoS 2, one reset with two messages unfinished made it exit with a protocol error at the next burst. 0.5.0 does so too.
- **Cause:** Mosquitto's library keeps unfinished messages through a clean start, and counts them against its window. The edge gave those places back only to a session that remembered them.
- **Fix:** A new session gets them back at its first SUBSCRIBE at QoS 2, if its credential has drawn packet ids before.
- **Cost:** Such a client gets up to 256 PUBRELs for no message at each connection, if it gives a Receive Maximum.
- **Test:** `TestAStockMQTT5ClientWithoutASessionGoesOnAfterItsLinkHasFilledItsWindow`.
