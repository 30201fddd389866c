# An expired MQTT session of a gateway outside the first group keeps its positions

**Found by** a review of the [fix for expiry](mqtt-expired-session-holds-log.md).

**How it showed.** `consumers` still lists `mqtt-session-…` after the session has expired. The position holds that gateway's commands, and nothing is lost.

**Cause.** The session is in the gateway's group and its positions are in the first. Only an edge speaks to both, and none acts for a session that has no connection. So they stay until the client identifier is used again, or the session gives way.

**Fix.** Open. No code was tried. `consumers delete` removes such a position.

**Test.** `TestMQTTPositionsOfAGatewayInAnotherGroupEndWhenTheirSessionExpires` in `test` is expected to fail.
