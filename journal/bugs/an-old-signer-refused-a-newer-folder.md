# The last release's signer refused a folder that newer commands had changed

**Found by** an independent test, by a model.

**How it showed.** After 0.7.0's `split 0 --all`, the signer of 0.6.0 exited with "unknown key", although the manual lets it be upgraded last. `heal add` did the same.

**Cause.** Every release refuses unknown keys in `cluster.toml` and `node.toml`, and nothing kept a new version from adding one.

**Fix.** Those files are closed: anything new goes in a file of its own. A test lists every key that today's types can write, and requires each to be among those of 0.7.0, which were listed from that release's source. For 0.6.0 itself nothing changes, since that release no longer runs beside this one.
Having the signer ignore unknown keys was considered. It would not help the signers that are installed, and would hide typing mistakes.

**Tests.** `TestTheFilesHaveOnlyKeysThatTheLastReleaseKnows`, and `TestTheLastReleaseRunsOnTheFoldersThatTodaysCommandsMake`, in which 0.7.0's replicas, spare and signer run after today's `split`, `resize`, `heal add` and `replace`. Both passed from the start, since no key has been added yet: they guard against the next one.

**Cost.** None.
