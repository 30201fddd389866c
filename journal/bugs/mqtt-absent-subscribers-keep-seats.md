# Seven absent MQTT subscribers left their gateway one seat

**Found by** an independent tester (a model).

**How it showed.** `mosquitto_sub -c` had run under seven identifiers. Then one `mosquitto_pub` ended the session of a connected publisher.

**Cause.** Since [another fix](mqtt-publishers-evict-subscriber.md), a session that has subscriptions gives way last for 7 days. The broker cannot tell one that was abandoned from one that will return.

**Fix.** Neither gives way, since a subscriber that does can miss commands. A CONNECT that would end a connected session takes one of 8 further seats, as long as fewer than 8 sessions are other than absent subscribers. Once there are 8 subscribers, the one that has been away for longest gives way, as it did when they had every seat.

**Test.** `TestAConnectedMQTTPublisherOutlastsSubscribersThatAreLongGone` in `internal/replica/broker`.

**Cost.** Format 4, with a flag in the CONNECT so that earlier logs apply as they did. A CONNECT looks up 16 seats in place of 8.
