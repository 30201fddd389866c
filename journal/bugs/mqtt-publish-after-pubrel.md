# Stock clients publish again after their PUBREL, and the message is stored twice

**Found by** the project's own test with Paho, and independent testers (models).

**How it showed.** Paho for Python, Paho for Go and a Mosquitto bridge had messages at QoS 2 doubled after a reconnection. The bridge had that at every restart.

**Cause.** These clients send PUBLISH, not PUBREL, for a message whose PUBCOMP they missed. The bridge does so if its first CONNECT fails, and the edge refused that for its protocol level, 0x84.

**Fix.** Level 0x84 is accepted, as 3.1.1 with No Local. **The rest is open, and no server can mend it without losing messages.** Take two clients:

| | a correct client | one of these |
|---|---|---|
| 1 | PUBLISH 7, gets PUBREC, sends PUBREL | the same |
| 2 | gets PUBCOMP, and sends an equal message under id 7, which the link loses | the link loses the PUBCOMP |
| 3 | reconnects, and sends PUBLISH 7 with DUP | the same |

The server has seen the same bytes, and both clients now wait for a PUBREC and go on alike, so no question can tell them apart. The first needs two records and the second one. Three ways round it were weighed:

- Remembering released ids with their checksums loses the first client's message. The clients of the simulator and of `promisecheck` are of that kind.
- Doing so only for a session whose ids have always risen makes the loss rare. But a client that takes a free id looks the same through any backlog, and the loss would be silent.
- A repeat of a later message that is still held does prove that the PUBCOMP was missed. But in the usual case one command has released the whole window, and nothing is held.

So the message is stored twice.

**Test.** `TestABridgeIsAcceptedAndNotSentItsOwnMessages` in `internal/edge/mqttconn`. `TestAPublishThatIsRepeatedAfterItsPubrelIsStoredOnce` there is expected to fail.

**Cost.** None.
