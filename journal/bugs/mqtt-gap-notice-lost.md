# The notice of a gap was lost with the first copy of its message

**Found by** an independent tester (a model).

**How it showed.** The link died under the message that had `harrowgate-released`, and the next copy lacked it.

**Cause.** The position had passed the gap, and only the connection remembered it.

**Fix.** In MQTT 5 the position stays before the gap until that message is acknowledged, so a later connection finds the gap again.

**Test.** `TestAPositionStaysBeforeAGapUntilWordOfItIsAcknowledged` in `internal/edge/mqttconn`.

**Cost.** The position can hold 4,096 records that do not match the filter. Beyond those only the connection remembers the gap, since the log could otherwise fill.
