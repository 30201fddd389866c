# A change of filters that was never stored can repeat a record at QoS 2

This bug is open.

- **Found by:** the simulator, with seed 630010915.
- **How it shows:** A persistent gateway changes from `a/0` to `a/+`, gets records before the SUBACK, as on a full disk, and reconnects before either change is stored. Its program gets a record of `a/0` twice.
- **Cause:** The session still lists only `a/0`, and has forgotten the finished deliveries. Only the position of `a/+` shows that the client has had them, and `a/0` does not defer to a later subscription.
- **Fix:** None yet. Deferring to later subscriptions would help only if the client subscribed again before `a/0` had read, and could skip records that only another session has had. The outbox would have to say how far an unstored filter has come.
- **Test:** `TestAChangeOfFiltersThatWasNeverStoredDoublesNothing` in `internal/edge/mqttconn`, which is expected to fail.
