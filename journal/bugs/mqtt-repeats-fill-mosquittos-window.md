# Repeats on a bad link made mosquitto_sub fail later

- **Found by:** an independent test, by a model.
- **How it showed:** In MQTT 5, five commands were each published on four connections. At the next burst the program exited with a protocol error.
- **Cause:** The library keeps a copy for each repeat, and counts it against its window on every later connection. The edge gave back one place for each id.
- **Fix:** After any repeat, it gives back the whole window at each CONNECT.
- **Test:** `TestAStockMQTT5ClientTakesABurstAfterManyRepeats` in `test`.
