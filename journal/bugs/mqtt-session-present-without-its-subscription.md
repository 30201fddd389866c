# After a restore, an MQTT session was present without a subscription that had been granted

- **Found by:** an independent tester (a model).
- **How it showed:** A persistent session subscribed after the copy was taken. After a restore or a salvage its CONNACK said that the session was present, so the client did not subscribe again. It stayed connected, and got no commands.
- **Cause:** The session was in the copy, and nothing recorded that its client might know of more.
- **Fix:** A restore or a salvage marks the sessions that it keeps as doubted. An edge tells the client of such a session that none is present, as it does after a loss of rights. The mark goes once the client has been heard from after that CONNACK.
- **Test:** `TestAnMQTTClientThatMayHaveLostASubscriptionIsToldToSubscribeAgain` in `test`, and `TestASalvageLeavesNoMQTTPositionWithoutItsSession` in `internal/replica/broker`.
- **Cost:** The standard has such a client drop its unfinished messages, none of which was acknowledged. Paho for C then reports them as failed, as an independent tester (a model) saw. A gateway that may read nothing is spared that. It needs format 4, and a restore [that leaves a trace](restores-that-cannot-be-told-apart.md).
