# A stopping edge refused a CONNECT with a reason that only a DISCONNECT may have

**Found by** an independent tester (a model).

**How it showed.** An edge got SIGTERM while a CONNECT waited for the cluster, and answered CONNACK 0x8B. The network thread of Paho for Python died of it, so the device never connected again.

**Cause.** One error ends a connection, and becomes a CONNACK or a DISCONNECT by how far the connection has got. Only one wrong pairing had been thought of.

**Fix.** The packet writer has a table of the failures that each packet may carry, and puts a general one in place of any other. It also escapes reason strings.

**Test.** `TestNoPacketHasAReasonThatTheStandardForbidsInIt` in `internal/proto/mqtt` tries every failure code in every packet.

**Cost.** None.
