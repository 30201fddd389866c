# An acknowledged entry was dropped on the word of its primary's next run

- **Found by:** the simulator (`-replay 270304703` at `6dfb4f0`). No release had the bug.
- **How it showed:** Of three replicas, the primary committed an entry with a deadline and then lost its disk's newest part. A deposed primary, which had not heard of that view, admitted its next run. After a cold start the entry was gone.
- **Cause:** An entry [may be dropped](write-commits-after-deadline.md) if the run that made it says that it never committed it. That run was looked up in the rosters of all voters. The deposed primary's roster gave the new run an earlier stamp than the entry's, so it was taken for the maker.
- **Fix:** The maker is looked up only in the log that holds the entry.
- **Test:** `TestARunThatADeposedPrimaryAdmittedDoesNotSpeakForItsPredecessor` in `internal/replica/vsr`, and that seed.
- **Cost:** A candidate that has just restarted may not know the maker, and then keeps an entry that it could have dropped.
