# Seeds that failed in 690,000, and their causes

**Found by** the simulator, in runs from `b689c0df` to `5f41695f`. Each replays at `c38d5cd4`. Seeds shift with the code, so each now has a story instead.

| seed | what failed | cause |
|---|---|---|
| 280587995 | An MQTT client had one more message stored than it published. | The edge's clock jumped, and it forgot packet ids that the client had yet to repeat. |
| 280535708, `-moves` | A replica seemed to drop a committed entry. | The oracle was wrong. The moving replica's old machine had committed the entry in a later view, and the oracle read the view from the new machine. With the right one the seed passes every check. |
| 280706872, 280709450, and 280568496 with `-moves` | A write took effect 6 to 184 ms late. | Most wall clocks fell by 2 s, no count survived, and the cold start believed them. A gateway then set a new deadline by a reading from before the outage. [Fixed](../lost-count.md): `TestAReadingFromBeforeAnOutageStretchesNoNewDeadline`. |
| 280582237 | A record was dated 20 s before the one before it. | [Old readings denied a step](record-time-falls.md). Fixed. |
| 280410283 with `-moves` | A gateway's writes waited 10 s. | Five gateways had each changed their connection and been granted the one slot, and none had learned of it. That is [a known bug](slot-goes-to-an-edge-that-the-gateway-left.md), which is open. |
| 280464166 | A backup stayed behind for two minutes. | It [chased checkpoints](backup-chases-checkpoints.md), which is open. |

280429602, and 280441929 with `-moves`, showed waits like the fifth row's at `977cd489`, and were not traced.
