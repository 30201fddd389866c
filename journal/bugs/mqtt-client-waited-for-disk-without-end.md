# An MQTT client whose message waited for a full disk was never disconnected

**Found by** an independent tester (a model).

**How it showed.** The message had no answer for 45 s, and the client was still connected. The reference promises 15 s.

**Cause.** Each `retry_later` began the 15 s again.

**Fix.** For a command that has messages they count from when it was made. A subscription that is put off still waits, since its client may be reading meanwhile. So does a [client that has subscriptions](mqtt-full-disk-replays-commands.md).

**Test.** `TestAMessageThatIsPutOffAgainAndAgainEndsItsConnection` (`internal/edge/mqttconn`).

**Cost.** Messages at QoS 0 that have waited for 30 s on a full disk are dropped with their connection, and the edge logs that.
