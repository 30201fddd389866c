# An MQTT session that is away at the upgrade has no position of its own until it returns

**Found by** a review of the [fix for connected sessions](mqtt-upgraded-session-has-no-position.md).

**How it showed.** A gateway's persistent session is offline when the cluster turns to format 4. It misses what another session of that gateway acknowledges before its first return, as it would have in format 3.

**Cause.** A connection makes its session's position, at the shared one. The session may be in another group than its positions, so the broker cannot always do that at the turn.

**Fix.** Open. No code was tried.

**Test.** `TestAnMQTTSessionThatIsAwayWhenTheFormatTurnsKeepsItsPlace` in `internal/replica/broker` is expected to fail.
