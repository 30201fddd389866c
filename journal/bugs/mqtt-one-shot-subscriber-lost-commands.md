# A program that exited at its first command lost the others

- **Found by:** an independent test, by a model.
- **How it showed:** Four commands waited. `mosquitto_sub -c -q 2 -C 1` printed the first, and its later runs printed nothing.
- **Cause:** Its library had sent all four PUBRECs, and forgot those messages when it exited. After a PUBREC the edge may not publish again.
- **Fix:** A gateway's connection has one delivery at a time until it has finished one.
- **Test:** `TestAStockClientThatExitsAtEachCommandGetsThemAll` in `test`.
- **Cost:** A backlog begins two round trips later. A program that exits after several commands [can still lose some](mqtt-pubrec-taken-for-delivery.md). Always sending one at a time would prevent that, but hold a bridge to one message in two round trips.
- **Still open:** With a persistent session, Paho's `subscribe.simple(msg_count=2, qos=2)` got 2 of 12 waiting commands, as with 0.5.0. With a clean session it got all. `TestAProgramThatExitsAtItsSecondCommandGetsTheOthersLater` is expected to fail.
