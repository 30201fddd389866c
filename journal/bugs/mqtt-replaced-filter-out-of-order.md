# Records came out of order when a filter was replaced after a reconnection

- **Found by:** the simulator, with `-focus mqtt,full-disk -replay 5531`.
- **How it showed:** A client at QoS 2 had `a/0` and `a/1`. It reconnected, added `a/#` and gave up `a/0`. Records of `a/0` then came after later ones of `a/1`.
- **Cause:** The new filter waited for an inherited delivery of `a/1`, which went on past that without waiting in its turn.
- **Fix:** The other subscriptions go only as far as the last inherited delivery.
- **Test:** `TestRecordsKeepTheirOrderIfAFilterIsReplacedBehindUnfinishedDeliveries` in `internal/edge/mqttconn`.
