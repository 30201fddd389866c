# A restore was finished though nothing showed the names of the lost time

**Found by** an independent test, by a model. It had been turned into a condition of the guarantees.

**How it showed.** A salvage from a lone old disk had the disk's consumers and retention. `restore finish` succeeded, and newer consumers' unread records could be released.

**Cause.** The finish did not ask whether it had any source. Nor could it: a `names.bin` had only the number of its last change, so a current one looked as old as the data.

**Fix.** A replica adds its log's last number to the file each minute. The finish fails unless it has an unrestored group, a backup, a file that is newer than the data, or the files of most replicas. `--without-names` waives that.

**What remains.** Take two runs with the same backup, or the same snapshots of all machines. In one the cluster is lost at once. In the other a consumer is made first, and every disk that has it is lost. All that survives is the same, byte for byte, so no program can bring that name back.

**Test.** `TestTheFinishFailsWithoutNamesThatAreNewerThanTheData`.

**Cost.** One small synced write a minute on each busy replica. A script that salvages a lone disk needs the new flag.

**After a rollback.** An independent test showed that the files of a group which had been stopped as rolled back still counted as "most replicas", and that `--names` ignored a file of that lost time for its low numbers.
Such a group now marks its files as doubted, and a file that the operator gives always adds the names that are missing. See `TestTheNamesOfARolledBackClusterDoNotPassForTheNewest`.

**Checked independently, by a model:** The argument holds. Keeping every record for a consumer that may have existed would never end in the run in which none did.
