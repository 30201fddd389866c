# An UNSUBSCRIBE and a goodbye straight after a CONNECT let a later filter repeat records

- **Found by:** an independent test, by a model.
- **How it showed:** A client at QoS 2 inherited unfinished deliveries, unsubscribed and left. Its next connection got their PUBRELs, and its next filter sent the records again.
- **Cause:** The ended subscription was remembered only as far as its last connection had read.
- **Fix:** Each delivery names the subscription that made it, and an ended one reaches over those.
- **First attempt:** A delivery kept that name when earlier ones were dropped unsent, so a later filter passed their records. A random test of filter changes found that: `TestAnEndedFilterDoesNotReachOverRecordsThatItHadOnlyGivenIDs`.
- **Test:** `TestAnUnsubscribeAndAGoodbyeThatOvertakeUnfinishedDeliveriesDoubleNothing` in `internal/edge/mqttconn`.
