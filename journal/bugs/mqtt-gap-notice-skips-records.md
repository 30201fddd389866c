# One gap made an MQTT subscriber skip records that fit

**Found by** an independent tester (a model).

**How it showed.** With a Maximum Packet Size of 128, twenty commands of 64 bytes were skipped after one large record.

**Cause.** The notice of the gap made each message too large, which kept the gap open.

**Fix.** A message sheds the notice, and then its commit number, before it is skipped. The gap stays open until a message tells of it.

**Test.** `TestWordOfAGapDoesNotMakeARecordTooLarge` in `internal/edge/mqttconn`.

**Cost.** While no message has room for the notice, the position stays before the gap for up to 4,096 records, and those come again after a reconnection.
