# A SUBACK can exceed the client's Maximum Packet Size

**Found by** an independent tester (a model).

**How it showed.** A client that takes packets of 100 bytes subscribed to 200 filters at once, and got a SUBACK of over 200 bytes.

**Cause.** A SUBACK has a byte for each filter, and is sent whatever its size.

**Fix.** Open. No code was tried. Such a SUBSCRIBE cannot be answered, so the connection should end with a reason.

**Test.** `TestASubackFitsTheClientsMaximumPacketSize` in `internal/edge/mqttconn` is expected to fail.
