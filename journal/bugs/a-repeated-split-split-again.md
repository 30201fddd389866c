# A repeated `split` split the group again

**Found by** reading the code, by a model.

**How it showed.** Without hosts, `split 0` made a third group if it was run again after the first split was done. A split cannot be undone.

**Cause.** Only the hosts told a repeat from a new split.

**Fix.** A command with no hosts, or the same ones, is a repeat. `--into` names the new group of a further split. A flag such as `--again` was rejected, since it could not be repeated either.

**Test.** `TestARepeatedSplitSplitsOnceAndALaterOneKeepsWhomTheFirstKept`.

**Cost.** A script that splits one group twice under `up` needs `--into`.
