# A Mosquitto bridge in MQTT 5 lost a command after withheld PUBRELs

- **Found by:** a process test that a model wrote for another fix.
- **How it showed:** The first command after a reconnection never reached the site.
- **Cause:** The bridge's session ends with each connection, but it keeps its unreleased messages. It refused the next one for lack of room, and the position passed that.
- **Fix:** The edge gives it its places back, and publishes the record once more.
- **Test:** `TestStockClientsGoOnAfterTwoHundredWithheldPubRels/bridge_5` in `test`.
