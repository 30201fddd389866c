# Deliveries of a filter that was never stored were released unread

- **Found by:** the simulator.
- **How it showed:** A client was sent records at QoS 2 before its filter was stored, as happens on a full disk. It reconnected, subscribed and unsubscribed. A later subscription gave its program one of the records again.
- **Cause:** The second connection sent the PUBRELs before the filter had come to their records, so nothing noted that the client had had them. Storing the filter could bring that about, and so could the UNSUBSCRIBE.
- **Fix:** Such deliveries wait for the new subscriptions, which read at once. An UNSUBSCRIBE waits until those have come to them, unless a goodbye follows it.
- **Test:** `TestStoringAFilterAtLastDoesNotReleaseItsDeliveriesUnread` and `TestAnUnsubscribeWaitsForTheDeliveriesOfAFilterThatWasNeverStored` in `internal/edge/mqttconn`.
