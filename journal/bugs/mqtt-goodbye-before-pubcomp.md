# Paho's one-shot subscriber ran a command at every poll

- **Found by:** an independent test, by a model. No release had it at QoS 2.
- **How it showed:** `subscribe.simple(qos=2)` with a clean session got the same command four times in four polls.
- **Cause:** Its program disconnects on getting the message, so the PUBCOMP is never sent. Positions had begun to wait for that.
- **Fix:** A goodbye that is the next packet after TCP has delivered a PUBREL ends that delivery, as `may_have_had`. At QoS 1 the same program still gets the command at every poll: nothing there tells it from a client that leaves without reading.
- **Test:** `TestPahoGetsEachCommandOnceIfItLeavesAtEveryMessage` in `test`; `TestAGoodbyeFinishesOnlyADeliveryWhosePubRelItAnswers` in `internal/edge/mqttconn`.
- **Second fix:** A tester's Paho program said goodbye with the PUBREL unread in its socket, and lost the command. TCP resets such a connection, so the edge now waits for the socket's end, and goes by that: `TestPahoGetsACommandWhosePubRelItLeftUnreadAtItsGoodbye`.
- **A test that failed now and then:** With a second command waiting, packets could still be on their way at the goodbye, which then did not count. That command [now waits](mqtt-one-shot-subscriber-lost-commands.md). With that rule taken out and dials delayed, the test failed within 40 runs, with the first command still `pending`. With the rule it passed 100 of 100.
- **Third fix:** Behind a proxy, `mosquitto_sub -W` still lost a command whose PUBREL crossed its goodbye. A goodbye now counts only after the answer to a [tracer](../mqtt-goodbyes.md): `TestAStockClientGetsACommandWhosePubRelWasInAProxyAtItsGoodbye`.
- **The limit:** Behind a proxy that hides the reset, a client that answers the tracer and leaves with the PUBREL unread sends the same bytes as `subscribe.simple`. It loses the command, which is `may_have_had`: `TestAGoodbyeInPlaceOfAPubCompProvesNoDelivery`.
- **Cost:** Format 6. With a client identifier, `subscribe.simple` gets its first command twice.
