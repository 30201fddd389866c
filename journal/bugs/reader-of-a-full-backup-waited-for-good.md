# A reader that named a full backup waited for good

- **Found by:** the simulator, when a trial of a new section in the checkpoint shifted its seeds.
- **How it showed:** a named consumer read only from one backup, and its unread records filled the disks. That backup stayed two commits behind. The consumer got `retry_later` for ever, and writes stayed stopped.
- **Cause:** a connection's first records must come from a replica that has reached its barrier, so that none has been discarded. A backup without room takes no entries until space is freed, which needed this reader.
- **Fix:** a barrier's answer also says where the last discard was, in a field that it did not use. A reader that names a replica needs only that. An edge or primary of 0.7.0 keeps to the old rule.
- **Not chosen:** serving it whatever the replica has, which could give out discarded records. Having the backup catch up would take it past its budget.
- **What remains:** such a reader still waits if the backup has missed a discard, or if it reads a named share. Run it without `--replica`.
- **Test:** `TestAReaderOfABackupThatStandsAsideGetsWhatItHasUnlessADiscardIsNewer`.
- **Cost:** none is known.
