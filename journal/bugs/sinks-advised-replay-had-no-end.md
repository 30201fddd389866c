# The replay that a sink advised had no end

- **Found by:** an independent test, by a model.
- **How it showed:** A limit had dropped 5,745 readings. The replay in the sink's error gave 31,077, of which the sink then copied 25,332 too.
- **Cause:** The sink knew where its table ended, and not where the cluster's records went on.
- **Fix:** It reads on without its name, to the first record after each group's last loss, and prints those commit numbers for the new flag `--commits`. It says to raise the limit first, since that may drop more.
- **What failed:** An end in time alone still gave 2,336 readings twice. They were of the group that had lost nothing.
- **Cost:** The error comes up to `--timeout` later.
- **Test:** `TestTheReplayThatASinkAdvisesHasAnEnd`.
- **Later:** an independent test, by a model, found that a share's replay had every share's records. It now has `--share`: `TestTheReplayThatAShareAdvisesHasNoOtherSharesRecords`. **Still open:** after a discard, the replay has the records that remain among the lost ones. The sink is not told which prefix was discarded.
