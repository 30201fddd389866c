# A Mosquitto bridge dropped waiting commands beyond 20

- **Found by:** an independent test, by a model.
- **How it showed:** In MQTT 3.1.1 at QoS 2, 147 of 200 never reached the site, and all were called delivered.
- **Cause:** The bridge takes 20 unfinished messages, and cannot say so in that version. It answers any further one with a PUBREC, and drops it.
- **Fix:** A client that gives no Receive Maximum has at most 20 unfinished.
- **Test:** `TestStockClientsGoOnAfterTwoHundredWithheldPubRels/bridge` in `test`.
- **Cost:** Such a client reads a backlog at QoS 2 with a window of 20 in place of 128.
