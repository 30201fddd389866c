# An edge's restart ended Mosquitto's clients for good

- **Found by:** an independent test, by a model.
- **How it showed:** `mosquitto_sub -V 5` exited with status 0 when its edge was stopped, or the cluster was down for 30 s.
- **Cause:** The library takes any DISCONNECT from the server for final.
- **Fix:** For trouble that will pass, the edge only closes the connection, as it already did in place of a CONNACK. That includes a position or a place that a salvage has taken.
- **Test:** `TestAStockMQTT5ClientComesBackAfterItsEdgeRestarts` in `test`.
- **Cost:** Such a client no longer learns the reason. The edge logs it.
