# A change of filters that was never stored repeated a record at QoS 2

- **Found by:** the simulator, with seed 630010915.
- **How it showed:** A persistent gateway changed from `a/0` to `a/+`, got records before the SUBACK, as on a full disk, and reconnected before either change was stored. Its program got a record of `a/0` twice. Giving up a filter and taking it again did the same.
- **Cause:** The session still listed only the old subscription, and had forgotten the finished deliveries.
- **Fix:** Until a subscription has its own position, the outbox says how far it has come, as for one that has ended. A filter that is given up defers to all of those.
- **Test:** `TestAChangeOfFiltersThatWasNeverStoredDoublesNothing` in `internal/edge/mqttconn`.
