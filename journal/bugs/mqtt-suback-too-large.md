# A SUBACK could exceed the client's Maximum Packet Size

**Found by** an independent tester (a model).

**How it showed.** A client that takes packets of 100 bytes subscribed to 200 filters at once, and got a SUBACK of over 200 bytes.

**Cause.** A SUBACK has a byte for each filter, and was sent whatever its size.

**Fix.** Such a SUBSCRIBE or UNSUBSCRIBE cannot be answered, so the connection ends with reason 0x95 before anything is changed. A reason string is left out if the answer fits only without it.

**Test.** `TestASubackFitsTheClientsMaximumPacketSize` in `internal/edge/mqttconn`.

**Cost.** None.
