# A message that was published after a SUBSCRIBE came with RETAIN

- **Found by:** the simulator, with `-focus mqtt,full-disk -replay 246`.
- **How it showed:** A subscriber got a topic's retained message, and later a newer one that was also marked as retained.
- **Cause:** The newer one's record was released before the subscription had read it. The edge sent the retained copy in its place, with the flag of a copy.
- **Fix:** It has the flag that its record would have had.
- **Test:** `TestARetainedMessageComesThoughItsRecordGoesBeforeItIsRead` in `internal/edge/mqttconn`.
