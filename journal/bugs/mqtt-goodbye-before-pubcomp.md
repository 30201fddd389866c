# Paho's one-shot subscriber ran a command at every poll

- **Found by:** an independent test, by a model. No release had it at QoS 2.
- **How it showed:** `subscribe.simple(qos=2)` with a clean session got the same command four times in four polls.
- **Cause:** Its program disconnects on getting the message, so the PUBCOMP is never sent. Positions had begun to wait for that.
- **Fix:** A goodbye that is the next packet after TCP has delivered a PUBREL ends that delivery, as `may_have_had`. At QoS 1 the same program still gets the command at every poll: nothing there tells it from a client that leaves without reading.
- **Test:** `TestPahoGetsEachCommandOnceIfItLeavesAtEveryMessage` in `test`; `TestAGoodbyeFinishesOnlyADeliveryWhosePubRelItAnswers` in `internal/edge/mqttconn`.
- **Cost:** A clean session that says goodbye with a PUBREL unread in its socket, or in a proxy, is not sent that command again.
