# Open: an MQTT session can end early, and a will can follow a goodbye

- **Found by:** reading the documents, by a model.
- **How it shows:** A persistent session is not present after its credential has used many other client identifiers. A client sends DISCONNECT to an edge that then dies, and its will is stored.
- **Cause:** A credential has eight sessions, and the one that has been unused longest gives way. A DISCONNECT counts only once it is in the log.
- **Why it is open:** Refusing the newcomer instead has not been tried; it would shut out a device that makes up an identifier at each start. The goodbye cannot be fixed, since the replicas see the same whether or not the dead edge had read one.
- **Test:** `TestAPersistentMQTTSessionOutlastsItsCredentialsOthers` and `TestAGoodbyeThatDiesWithItsEdgeDropsTheWill` are expected to fail.
