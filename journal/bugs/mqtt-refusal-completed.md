# A refused message at QoS 2 was completed as a success

**Found by** an independent tester (a model).

**How it showed.** Paho for Python sends PUBREL after a PUBREC that refuses, and reported "Success" from the PUBCOMP.

**Cause.** Every PUBREL was answered with success.

**Fix.** A session remembers that it has had a refusal, and from then on a PUBREL for an id that is not held gets 0x92. Other sessions still get success for a repeated PUBREL, which clients would report as a failure.

**Test.** `TestARefusedMessageIsNotCompletedAsASuccess` in `internal/edge/mqttconn`.

**Cost.** Format 4, for the flag that outlasts a connection.
