# One copied folder declared a restore, and a real restore was declared twice

- **Found by:** an independent tester (a model).
- **How it showed:** One `data/` was moved, or a wiped disk's rebuild was cut short. When that replica led, however much later, a QoS 2 message was stored twice and the log filled. After a real restore the next primary declared it again, and forgot packet ids made since.
- **Cause:** Each replica judged by its own folder alone, and kept the verdict until it had logged it itself.
- **Fix:** The cold start decides. A vote says whether its disk is a copy, and the opening roster says `Restored` if the winner's is and no whole disk is an original. Its voters keep that in mind until they apply the declaration, whoever logged it (`replica/restored.go`).
- **Test:** `TestOneCopyAmongOriginalsIsNoRestore`, `TestARestoreIsDeclaredOnce` and `TestCopiesBesideAnEmptyDiskAreARestore` in `test`.
- **Cost:** Two flags that older versions ignore. A restore is not declared if one voter has a whole original that is older than the copies, or runs an older version. Nor is it if, before the declaration, the lead passes to a replica that has restarted or fetched a checkpoint.

**Since format 5.** Nothing is declared any more. A copy counts as a damaged disk, so a minority rejoins and a majority waits for the operator. See [going back in time](../going-back-in-time.md). The tests are `TestOneCopyAmongOriginalsNeedsNoOperator` and `TestOldCopiesStopTheClusterAndCannotBeConfirmedAgainstAnEdge`.
