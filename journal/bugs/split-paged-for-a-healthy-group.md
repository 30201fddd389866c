# After a split, an alert paged for a healthy group

- **Found by:** an independent test, by a model.
- **Cause:** a replica labelled its metrics with its group only if its certificate said that there were several. Group 0's never does after a split, while the edges begin to say `group="0"`.
- **Fix:** the replica's own map of splits also turns the label on. Labelling always would have been simpler, but changes every line that a script reads from a cluster of one group.
- **Test:** `TestNoAlertPagesAfterASplit` gives the real metrics of a split cluster to `promtool`, with the shipped rules. It also runs `promtool check metrics`, which objected to a counter in milliseconds.
