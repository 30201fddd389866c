# Two clean MQTT sessions of a gateway take each other's commands

**Found by** an independent tester (a model).

**How it showed.** Two programs of one gateway subscribe to one filter with clean sessions. The one that is away never gets what the other acknowledges meanwhile.

**Cause.** Only a persistent session has a position of its own. A clean one begins at the gateway's shared position, which every session moves.

**Fix.** Open. No code was tried. A position for each client identifier would mend it for programs that keep theirs. But `mosquitto_sub` and most libraries draw a new one at each start, and each such position would then hold commands for a reader that never returns. Persistent sessions avoid the bug.

**Test.** `TestCleanMQTTSessionsOfOneGatewayEachGetEveryCommand` in `test` is expected to fail.
