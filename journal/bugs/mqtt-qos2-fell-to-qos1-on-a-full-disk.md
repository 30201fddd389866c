# Delivery at QoS 2 fell to QoS 1 on a full disk

- **Found by:** reading the documents, by a model.
- **How it showed:** After 5 s without room for packet ids, records went at QoS 1 and could be repeated.
- **Cause:** The ids were stored by commands, which wait behind a client's own messages and had only a small allowance of the reserve.
- **Fix:** A check stores them, whatever else waits. It is rationed as the advance that it leads to.
- **Test:** `TestQoS2GoesOnBehindAMessageThatAFullDiskPutsOff` in `internal/edge/mqttconn`; `TestAStockClientAtQoS2GetsItsCommandsFromAFullDisk` in `test`; the simulator.
- **Cost:** On a full disk, a consumer at QoS 2 whose reading would free nothing waits once its allowance is spent.
