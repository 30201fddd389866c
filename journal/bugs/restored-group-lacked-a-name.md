# After a group's restore, a named consumer skipped new records

- **Found by:** an independent tester (a model).
- **How it showed:** One group was restored from a copy that was older than a consumer's name. `status --wait` succeeded, and the consumer then got none of 100 records that were written to that group afterwards.
  A salvaged group did the same with a name that had been deleted and made anew with a wider prefix, and the consumer was refused until the name was deleted again.
- **Cause:** Only [`salvage`](salvaged-group-lacked-a-name.md) gave a group the others' names, and it compared neither prefix, owner nor shares. Only the first group doubted its holds after a restore, and the register alone ended that.
- **Fix:** Every restored group logs `broker.Unsure`, and so does a salvaged one if no other can say which names there are. On several groups only `status` ends that, once the group has the others' names. Both commands use `broker.CompareNames`.
  If every group was restored, [their replicas' memory](restore-lost-a-name.md) is gone, and two have different forms of a name, neither is known to be the later: commit numbers of two groups cannot be compared. The records then stay until the operator has deleted the name.
- **Test:** Those of `test/restore_names_test.go`.
- **Cost:** Every restored group's log grows until an operator runs `status`, under `harrowgate up` too. A consumer whose name is made anew may repeat that group's records.

**Since format 5.** `restore finish` does what `status` did here. See [going back in time](../going-back-in-time.md).
