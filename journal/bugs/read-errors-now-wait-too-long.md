# Open: lasting read errors hold up a cold start, a split or a resize

- **Found by:** an independent test, by a model, of `efd46295`. That commit has a replica give up unreadable files only to peers that have the whole log.
- **How it showed:** One replica of three was behind, all crashed, and another came back with a bad sector at its log's end. The first write took 30 s, against 0.5 s before. A split or resize also hung while a new replica could read neither of its meta files. The old replicas went on serving.
- **Cause, by reading:** `canBeReliedOn` needs a peer that has checked all of its log, and one that does not serve waits `checkDelay` before it checks any. A newcomer whose meta files cannot be read may be whole, so it waits for whole peers, which wait for it.
- **Why the commit stays:** Without it, passing read errors lost acknowledged writes.
- **Fix to try:** None has been tried. Begin the check once there is no log to replay. Let a newcomer go on once the old lineup says that the fork is not committed.
- **Test:** Seed 770066964 of `TestSeedsThatShowOpenBugs` shows a wait for such peers. No test shows the 30 s or the newcomer.
