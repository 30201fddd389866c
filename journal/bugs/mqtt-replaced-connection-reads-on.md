# A replaced MQTT connection went on reading, and moved the position

**Found by** an independent tester (a model).

**How it showed.** A gateway's link died silently and it connected to another edge. The first edge still sent commands into the old connection and moved the position over them, so the gateway never got them.

**Cause.** Only commands were checked against the session. Reads and positions know nothing of sessions, and a subscriber that does not publish sent no command.

**Fix.** Records go out, and acknowledgements count, only after the cluster has answered a request that was sent later and needs the session. If no command is due, that is a check, which changes nothing. A fence inside the position was not chosen, since a gateway's session and its positions may be in different groups. A full disk answers checks without logging them. A clean session that was only forgotten for lack of room passes, so any number of screens can still share a credential.

**Test.** `TestMQTTConnectionThatIsReplacedElsewhereGetsNothing` in `test`, and `TestRecordsAndAcknowledgementsPassOnlyWhileTheConnectionHasItsSession` in `internal/edge/mqttconn`.

**Cost.** Format 4. One more commit before each batch of records is sent, and one before a position moves. A PUBACK that races with a CONNECT at another edge may not count, and its record then comes again.
