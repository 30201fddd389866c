# An MQTT client that had lost a right stayed connected without its subscription

- **Found by:** an independent test, by a model.
- **How it showed:** A consumer with narrowed rights and an unfinished delivery at QoS 2 was told that its session was present, and so did not subscribe again.
- **Cause:** Calling the session absent waits for a CONNECT that finds nothing unfinished. After a restore the edge brought that about by closing the connection, but not after a loss of rights.
  Even then, the cluster learnt that the client had finished only after the hang-up. A client that returned first was called present again.
- **Fix:** The edge closes the connection in both cases, and only once the log says that the client has finished.
- **Not chosen:** Logging the connection's last word before the hang-up was built and undone: messages at QoS 0 that were on their way would have been dropped. Calling a gateway's session absent at once would have it drop messages that it began in a lost history, and its CONNECT does not show whether it has any.
- **Test:** `TestAnMQTTConsumerThatLosesARightDuringADeliveryIsToldToSubscribeAgain`, and `TestAnMQTTClientThatMayHaveLostASubscriptionIsToldToSubscribeAgain`, which now allows one connection for finishing and not five.
- **Cost:** Format 6. One more command, and one more connection.
