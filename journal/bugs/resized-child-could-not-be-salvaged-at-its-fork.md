# A resized group could not be salvaged from a disk that ends at its split

- **Found by:** the simulator, with `-replay 760052412` and `760072406`.
- **How it showed:** The salvage failed with "the data is of group 0, and not of group 2". Nothing was lost.
- **Cause:** Both sides of a split have the same log up to the fork, and the next entry's lineup says which side a log is. The seam began in the group's latest lineup, which a resize had made another than its first. So the log stayed the parent's.
- **Fix:** After such a log, the seam's first entry is of the child's first lineup, and the others are of the latest.
- **Test:** `TestALogThatEndsAtAForkCanBeSalvagedAsEitherSide` in `internal/ops/salvage`.
