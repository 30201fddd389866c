# Seven absent MQTT subscribers leave their gateway one seat

**Found by** an independent tester (a model).

**How it showed.** `mosquitto_sub -c` had run under seven identifiers. Then one `mosquitto_pub` ended the session of a connected publisher.

**Cause.** Since [another fix](mqtt-publishers-evict-subscriber.md), a session that has subscriptions gives way last for 7 days. The broker cannot tell one that was abandoned from one that will return.

**Fix.** Open. No code was tried. That fix stays, since a subscriber that gives way can miss commands, and such a publisher need only connect again. A clean start under each old identifier frees its seat.

**Test.** `TestAConnectedMQTTPublisherOutlastsSubscribersThatAreLongGone` in `internal/replica/broker` is expected to fail.
