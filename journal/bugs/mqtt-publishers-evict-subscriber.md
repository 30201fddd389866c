# Clean publishers evicted a persistent MQTT subscriber

**Found by** an independent tester (a model).

**How it showed.** Seven publishers took the seat of a gateway's idle subscriber, and another session then took its command.

**Cause.** The longest unused session gave way, whatever it had.

**Fix.** One that has subscriptions gives way last, until it has been unused for 7 days.

**Test.** `TestAGatewaysSubscriberGivesWayAfterItsPublishers` in `internal/replica/broker`.

**Cost.** Format 4. Seven idle sessions with subscriptions leave one seat to the other programs for that time.
