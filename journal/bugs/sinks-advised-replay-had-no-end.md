# The replay that a sink advised had no end

- **Found by:** an independent test, by a model.
- **How it showed:** A limit had dropped 5,745 readings. The replay in the sink's error gave 31,077, of which the sink then copied 25,332 too.
- **Cause:** The sink knew where its table ended, and not where the cluster's records went on.
- **Fix:** It reads on without its name, to the first record after each group's last loss, and prints those commit numbers for the new flag `--commits`. It says to raise the limit first, since that may drop more.
- **What failed:** An end in time alone still gave 2,336 readings twice. They were of the group that had lost nothing.
- **Cost:** The error comes up to `--timeout` later.
- **Test:** `TestTheReplayThatASinkAdvisesHasAnEnd`.
- **Later:** an independent test, by a model, found that a share's replay had every share's records. It now has `--share`: `TestTheReplayThatAShareAdvisesHasNoOtherSharesRecords`.
- **After a discard** the replay also had the records that remain among the lost ones. It now has `--only-gone`, which reads that stretch from the cluster and leaves those out: `TestTheReplayThatASinkAdvisesHasNoRecordsThatRemainAmongDiscardedOnes`. That replay needs the cluster, and must run before the sink has released the records that remained.
- **After a split** while the sink was stopped, an independent test, by a model, found 364 of 1,708 replayed readings in the table too. The new group's gap had all its parent's gateways, and began at 1. It now has only its own, and `--after` gives its beginning: `TestTheReplayThatASinkAdvisesAfterASplitHasEachGoneRecordOnce`. After a salvage the sink looked for the gap from the old cluster's cursor, and found none.
- **A split between the advice and the replay** then left out the moved gateways' records, 6 of 10 in an independent test, by a model. The fix above had made a span mean what its group serves today. The advice now says how many groups it knew, and the replay reads the cluster to its end if there are more: `TestTheReplayThatASinkAdvisedBeforeASplitHasTheMovedGatewaysGoneRecords`.
- **Not chosen:** A `--commits` for each run of lost records could take millions. The discarded prefix would not cover a limit that spares some topics, and the cluster forgets it.
