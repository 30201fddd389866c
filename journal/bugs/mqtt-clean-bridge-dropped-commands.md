# Partly open: a clean Mosquitto bridge dropped commands after a broken link

- **Found by:** an independent test, by a model.
- **How it showed:** in MQTT 3.1.1 at QoS 2, 20 of 25 commands never reached the site, and all were `delivered`.
- **Cause:** the bridge keeps unreleased messages through a clean start, and counts them against its 20. It acknowledges further ones, and drops them. Only clients with a Receive Maximum were given those places back.
- **Fix:** a new session whose CONNECT has the bridge bit gets 20 PUBRELs for no message, if its credential has had deliveries at QoS 2.
- **What failed:** sending those to every client of 3.1.1. It cured both kinds of bridge, but four unit tests of tracers failed, and some libraries fail at such a PUBREL, which they would get at every connection.
- **Still open:** a bridge with `try_private false` does not set the bit.
- **Test:** `TestACleanBridgeGetsEachCommandThoughItsLinkFails`. `TestACleanBridgeThatDoesNotSayItIsOneGetsEachCommand` shows what is open.
