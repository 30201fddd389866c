# The replay that a sink advised had no end

- **Found by:** an independent test, by a model.
- **How it showed:** A limit had dropped 5,745 readings. The replay in the sink's error gave 31,077, of which the sink then copied 25,332 too.
- **Cause:** The sink knew where its table ended, and not where the cluster's records went on.
- **Fix:** It reads on without its name, and ends the replay at the first record after the last loss. With `--skip-released` it says again when each loss ended, since a limit may have dropped more meanwhile.
- **Cost:** The error comes up to `--timeout` later.
- **Test:** `TestTheReplayThatASinkAdvisesHasAnEnd`.
