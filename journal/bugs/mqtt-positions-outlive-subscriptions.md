# Positions outlived their subscriptions after a salvage or narrower rights

**Found by** two independent testers (models).

**How it showed.** After a salvage a clean start left a consumer's position. After a rotation to fewer topics a session was present, delivered nothing and held the log.

**Cause.** A salvage forgot the subscriptions, by which alone positions are deleted. A stored subscription that was no longer allowed was only logged.

**Fix.** A salvage keeps subscriptions and forgets packet ids. A session with a forbidden subscription is reported absent, and that subscription is deleted at the client's next packet.

**Test.** `TestASalvageLeavesNoMQTTPositionWithoutItsSession` in `internal/replica/broker`, and `TestASubscriptionThatIsNoLongerAllowedMakesTheSessionAbsent` in `internal/edge/mqttconn`.

**Cost.** Format 4, for the salvage.
