# Two clean MQTT sessions of a gateway took each other's commands

**Found by** an independent tester (a model).

**How it showed.** Two programs of one gateway subscribed to one filter with clean sessions. The one that was away never got what the other acknowledged meanwhile. Nor did a persistent session that was away when the cluster turned to format 4.

**Cause.** Only a persistent session has a position of its own. A clean one began at the gateway's shared position, which every session moves.

**Fix.** A position for each client identifier would hold commands for good, since many programs draw a new one at each start. So the session's seat keeps a mark for each filter instead, which holds nothing. The check that comes before each advance of a position raises it, and it outlasts a clean session. A client that returns begins at the lower of its mark and the shared position. A session from format 3 gets the first mark that any other session of its gateway reports, and its own position is made there.

What a mark cannot do:

- Records that the other session has passed are released once the newer log fills a quarter of the disk budget. The client is then told of a gap, like any subscriber.
- A new identifier has no mark, and cannot be told from a program that has started again. A seat that gives way loses its marks. Ended seats without marks go first.
- A full disk logs no checks. If a connection dies then, the commands of that time come again.

**Test.** `TestCleanMQTTSessionsOfOneGatewayEachGetEveryCommand` in `test`. `TestAnMQTTSessionThatIsAwayWhenTheFormatTurnsKeepsItsPlace` in `internal/replica/broker` played the edge's old part, so it now checks the mark, and `TestASessionThatLacksItsPositionMakesItAtItsMark` in `internal/edge/mqttconn` checks the rest.

**Cost.** Format 4. 16 bytes for each filter in a gateway's session and in its checks.
