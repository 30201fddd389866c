# An MQTT session that should have expired held the log

**Found by** a review of the documents, and shown by an independent tester (a model).

**How it showed.** A consumer asked for a session of one second. Its position was still there, and holding records, 75 s later.

**Cause.** The Session Expiry Interval was not used.

**Fix.** The edge logs the end of the connection, and the broker ends the session that much log time later. If the edge has died, three hours without a check count as the end. At first [only sessions that had subscriptions](mqtt-publishers-session-outlived-its-expiry.md) expired. Reviews wait in a heap, and an entry does at most 64.

A gateway outside the first group needed [a further fix](mqtt-expired-position-in-another-group.md).

**Test.** `TestMQTTPositionsEndWhenTheirSessionExpires` in `test`, and `TestAnMQTTSessionExpiresOnlyOnceItsConnectionIsGone` in `internal/replica/broker`.

**Cost.** Format 4. One more command at the end of a connection of MQTT 5 that has subscriptions. A client that set a short interval and relied on its being ignored now loses its subscriptions.
