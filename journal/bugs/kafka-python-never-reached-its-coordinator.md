# kafka-python never reached its coordinator again

- **Found by:** a model, while it tried to reproduce a member that kept getting `POLICY_VIOLATION` through a salvage.
- **How it showed:** After the edges' restart, 4 of 8 members with kafka-python 2.1.1 or 2.3.0 read nothing more until the test ended, over 30 s later. Twice a second each logged `Socket EVENT_READ without in-flight-requests`. That was in a split cluster, and release 2.0.2 never did it.
- **Cause:** In TLS 1.3 a server sends its session ticket after the handshake. kafka-python takes any bytes that come before its first request for the end of the connection. It closes it, marks the coordinator dead, and begins again.
- **Fix:** The Kafka door sends no tickets. With that, none of 6 such members stopped.
- **Cost:** Each Kafka connection takes a full handshake.
- **Test:** `TestAKafkaConnectionGetsNoSessionTicket`.
