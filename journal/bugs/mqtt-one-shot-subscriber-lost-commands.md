# A program that exited in a backlog lost the commands behind its last

- **Found by:** an independent test, by a model.
- **How it showed:** Four commands waited. `mosquitto_sub -c -q 2 -C 1` printed the first, and its later runs printed nothing. Paho's `subscribe.simple(msg_count=2, qos=2)` got 2 of 12.
- **Cause:** Its library had sent all the PUBRECs, and forgot those messages when it exited. After a PUBREC the edge may not publish again.
- **First fix:** One delivery at a time until the connection had finished one. That saved only a program that exits at its first command.
- **Fix:** A gateway always gets one delivery at a time, so an exit costs [at most one](mqtt-pubrec-taken-for-delivery.md).
- **Not chosen:** A window for bridges. One that restarts without persistence forgets its messages as any other client does, and QoS 1 is there for a bridge that needs the speed.
- **Test:** `TestAProgramThatExitsAtItsSecondCommandGetsTheOthersLater` in `internal/edge/mqttconn`; `TestAStockClientThatExitsAfterThreeCommandsGetsTheOthersLater` in `test`.
- **Cost:** Two round trips for each command of a backlog: 100 commands took 1.1 s on loopback. Each also takes about 2 KiB of log, as a lone command always did. So the next id is stored with the last PUBREC, and a full disk stores the end of a delivery only with the next one's.
