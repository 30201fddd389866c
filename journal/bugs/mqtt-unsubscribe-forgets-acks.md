# UNSUBSCRIBE threw away the PUBACKs just before it

**Found by** an independent tester (a model).

**How it showed.** A gateway that subscribed, acknowledged and unsubscribed got the same commands at every poll.

**Cause.** The subscription was dropped while its position lagged.

**Fix.** The UNSUBACK waits for the position, and the subscription stays until its messages in flight are acknowledged.

**Test.** `TestAcknowledgementsCountBeforeAndAfterAnUnsubscribe` in `internal/edge/mqttconn`.

**Cost.** An UNSUBACK can take two more commits.
