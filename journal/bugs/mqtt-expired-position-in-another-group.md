# An expired MQTT session of a gateway outside the first group kept its positions

**Found by** a review of the [fix for expiry](mqtt-expired-session-holds-log.md).

**How it showed.** `consumers` still listed `mqtt-session-…` after the session had expired. The position held that gateway's commands, and nothing was lost.

**Cause.** The session is in the gateway's group and its positions are in the first. Only an edge speaks to both, and none acted for a session that had no connection.

**Fix.** A primary tells its edges that it has such sessions. An edge asks for one, deletes its positions in the first group, and reports that when it asks for the next. The session lists them until then, so any edge can finish what another began.

The client may return meanwhile and make the position anew. So the edge notes the first group's commit number before it asks, and its delete spares a position that was made later. An expiry inside the position was not chosen: it would run on while the gateway's own group is down.

**Test.** `TestMQTTPositionsOfAGatewayInAnotherGroupEndWhenTheirSessionExpires` in `test`, and `TestAnExpiredMQTTSessionIsGivenToEdgesUntilItsPositionsAreDeleted` in `internal/replica/broker`.

**Cost.** A command and a flag in format 4. The positions go about a second late, and wait while the gateway's group is down or its disk is full.
