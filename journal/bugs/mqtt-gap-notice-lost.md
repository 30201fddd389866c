# The notice of a gap was lost with the first copy of its message

**Found by** an independent tester (a model).

**How it showed.** The link died under the message that had `harrowgate-released`, and the next copy lacked it.

**Cause.** The position had passed the gap, and only the connection remembered it.

**Fix.** In MQTT 5 the position stays before the gap until that message is acknowledged, so a later connection finds the gap again.

**Test.** `TestAPositionStaysBeforeAGapUntilWordOfItIsAcknowledged` in `internal/edge/mqttconn`.

**Cost.** In format 4 the position holds every record after the gap until a message has told of it. It used to give up after 4,096 records or on a full disk, and so lost the notice. From format 5 on it passes the gap and keeps the notice.
