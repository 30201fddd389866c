# kafka-python never reached its coordinator again

- **Found by:** a model, while it tried to reproduce a member that kept getting `POLICY_VIOLATION` through a salvage.
- **How it showed:** After the edges' restart, 4 of 10 members with kafka-python 2.1.1 or 2.3.0 read nothing more until the test ended, over 30 s later. The one log that was read had, twice a second, `Socket EVENT_READ without in-flight-requests`. That was in a split cluster, and release 2.0.2 never did it.
- **Cause:** In TLS 1.3 a server sends its session ticket after the handshake. kafka-python takes any bytes that come before its first request for the end of the connection. It closes it, marks the coordinator dead, and begins again.
- **Fix:** The Kafka door sends no tickets. With that, none of 10 such members stopped.
- **Cost:** Each Kafka connection takes a full handshake.
- **Test:** `TestAKafkaConnectionGetsNoSessionTicket`.
- **The refusals were not reproduced.** Thirty-six members of three releases ran through a salvage, most in a split cluster. Six of them committed by hand, under load. Only release 2.1.1 got `POLICY_VIOLATION`, just before it joined again.
  It had gone on from its offset in the lost history, and the restored log had not noted its fetches of the records before that. The refusal is right, since the log cannot tell it from a client that had jumped. A member reads its offsets anew when it joins. By the code, a program that keeps its old offset is refused until it seeks to the committed one.
