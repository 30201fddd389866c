# Messages at QoS 0 were dropped when their client connected again

**Found by** an independent tester (a model).

**How it showed.** `mosquitto_pub -l` ran five times in a row with one identifier, and two thirds of the lines were never stored. Nothing was logged.

**Cause.** The edge was still storing one run when the next CONNECT shut that connection out. The same happened after 10 s of storing, and when the session gave way to another.

**Fix.** A CONNECT [waits for a connection of the same client that is storing](mqtt-qos0-stored-after-later-messages.md). A connection whose session has given way reads on, and stores its messages at QoS 0 in a new one. The seat remembers the last command of the connection before, so that none is stored twice. After two replacements that is forgotten, and a command whose answer was lost is stored again. The time for storing starts again with each commit, and whatever is dropped is logged.

**Test.** `TestMQTTMessagesAtQoS0OutlastTheNextConnect` in `test`, and `TestAConnectionWhoseSessionGaveWayStoresItsMessagesAtQoS0Once` in `internal/edge/mqttconn`.

**Cost.** Format 4. A CONNECT can take longer.
