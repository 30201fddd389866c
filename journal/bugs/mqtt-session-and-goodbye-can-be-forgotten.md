# Open: an MQTT session can end early, and a will can follow a goodbye

- **Found by:** reading the documents, by a model.
- **How it shows:** A persistent session is not present after its credential has used many other client identifiers. A client sends DISCONNECT to an edge that then dies, and its will is stored.
- **Cause:** A credential has eight sessions, and the one that has been unused longest gives way. A DISCONNECT counts only once it is in the log.
- **Fix, in part:** In format 6 clean sessions no longer push out a persistent one that is away: `TestCleanMQTTClientsEndNoPersistentSession` in `internal/replica/broker`.
- **Why the rest is open:** [No server can tell](../mqtt-what-no-server-can-fix.md#further-limits) whether a client will return, or whether a dead edge had read a goodbye. The first has [a fix left to try](../mqtt-what-no-server-can-fix.md#the-check-of-the-further-limits) all the same.
- **Test:** `TestAPersistentMQTTSessionOutlastsItsCredentialsOthers` and `TestAGoodbyeThatDiesWithItsEdgeDropsTheWill` are expected to fail.
