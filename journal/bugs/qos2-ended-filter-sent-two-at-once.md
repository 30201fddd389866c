# A gateway was sent two commands at QoS 2 at once

- **Found by:** the simulator, at one seed in 2,935 with `-focus commands`.
- **How it showed:** "mqtt1 is sent record … before the PUBREL of record …". A program that exited just then could have lost two commands, where the limit is one.
- **Cause:** A delivery that an earlier connection began, for a filter that has since ended, is published again by another path. That path did not keep to the gateway's window of one.
- **Fix:** Such a delivery waits until those before it have finished.
- **Test:** `TestAGatewayGetsTheDeliveriesOfAnEndedFilterOneAtATime`.
