# The sink stopped after some salvages

- **Found by:** reading the code, by a model.
- **How it showed:** if all replicas had restarted since the salvaged copy was taken, the sink ended until it was given `--other-cluster`.
- **Cause:** the new cluster did not know the cursor's view, and that was the sink's only evidence that it was the right one.
- **Fix:** the sink also goes on if its table has a row from the view of the cluster's oldest record. It goes on too if the authority has said that the cursor's cluster is replaced, as `--replace-parent` does. Without either, the cluster may be a rehearsal.
- **Test:** `TestTheSinkStoresNoRecordAgainThatASalvageMakesItReread`, `TestTheSinkGoesOnInASuccessorThatSharesNoRowWithItsTable`.
