# An MQTT consumer's name could cut its edge off from the first group

- **Found by:** a new process test for wills on two groups, whose consumer happened to be called `monitor`.
- **How it showed:** The CONNECT was never answered. The first group's primary closed the edge's link once a second, and the group kept changing its primary.
- **Cause:** A consumer's MQTT session is in the first group whatever its name. The replica's check that a gateway is its own took every submit for a gateway's.
- **Fix:** That check lets the first group take a submit that has an MQTT part and no writes, and is not a gateway's.
- **Test:** `TestTheFirstGroupTakesTheMQTTSessionOfAnyConsumer` in `internal/proto/wire`, and the process test.
- **Cost:** None.
