# Stalled MQTT clients kept other gateways' large messages out

**Found by** an independent tester (a model).

**How it showed.** 1,100 gateways that fell silent within a message, or two that never sent PUBREL, had every other large message refused.

**Cause.** The connection that grew last was closed.

**Fix.** Large packets arrive through `edge/upload`. Among whole messages, the largest holder gives way.

**Test.** `TestStalledPacketsKeepNoQuickOneOut` and `TestTheLargestHolderOfMessagesGivesWay` in `internal/edge/mqttconn`.

**Cost.** Large packets that are arriving share 128 MiB with the other doors. A lock is taken while a connection has over 4 KiB waiting.
