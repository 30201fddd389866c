# An MQTT session that was away at the upgrade missed what another acknowledged

**Found by** a review of the [fix for connected sessions](mqtt-upgraded-session-has-no-position.md).

**How it showed.** A gateway's persistent session was offline when the cluster turned to format 4. It missed what another session of that gateway acknowledged before its first return, as it would have in format 3.

**Cause.** A connection made its session's position, at the shared one. The session may be in another group than its positions, so the broker cannot always do that at the turn.

**Fix.** It is given a [mark](mqtt-clean-sessions-share-a-position.md) before another session moves the shared position, and its own position is made at that mark.

**Test.** `TestAnMQTTSessionThatIsAwayWhenTheFormatTurnsKeepsItsPlace` in `internal/replica/broker`, and `TestASessionThatLacksItsPositionMakesItAtItsMark` in `internal/edge/mqttconn`.

**Cost.** That of marks. Until the session returns, the records that it has yet to read can be released.
