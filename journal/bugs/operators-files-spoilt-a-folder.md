# What another user wrote to a folder was closed to the backup

- **Found by:** an independent test, by a model.
- **How it showed:** Root's restore or `archive switch` left directories that the service could not enter. Pruning or archiving then stopped, and only the backup's own log said so. A shared folder could not serve users with different ids. A process whose clock was over an hour ahead of the file server deleted its own unfinished files.
- **Cause:** Everything was made with the modes 0700 and 0600, for the caller. Only a round's failure reached the cluster. A file's age was taken from two clocks.
- **Fix:** What root makes goes to the store's first writer. A folder with the set-group-id bit passes its group's rights on. Any task that has failed for 10 s is reported to the cluster, and `HarrowgateBackupFailing` follows. An age is measured against a file that has just been written.
- **Cost:** None. The group's rights need that bit, so that no existing folder becomes readable to more users by an upgrade.
- **Test:** `TestAFoldersNewObjectsBelongToTheStoresUsers`, `TestStatusWarnsOfABackupThatCannotPrune`, `TestAFileThatIsBeingWrittenStaysWhateverThisMachinesClockSays`.
