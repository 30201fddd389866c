# A new lineup's unreadable disks were taken for unfinished copies

- **Found by:** an independent test, by a model. 0.5.0 stops at any read error, and does not have this bug.
- **How it showed:** All replicas of a group that a resize or split had made started with 3 s of read errors. They waited for their parents until restarted by hand. If the old replicas had yet to retire, they copied the old log over their own, and lost 2,232 of 3,483 acknowledged writes.
- **Cause:** Provisional damage hides the head and clears `Whole`, so the disk looked as if it had yet to reach its fork. The follower that then ran neither tries unreadable files again, nor waits for a quorum before it writes.
- **Fix:** `moving.IsOnlyACopy` decides for the server and the simulator. A disk with provisional damage is a copy only if its meta record can be read, and says neither that it is whole nor that it has seen an election. Any other goes straight to its replica.
- **Test:** `TestANewLineupComesBackAfterReadErrorsAtItsStart` in `internal/lab/sim` shows the wait. The loss was shown only by the test's scripts, whose four cases now pass on real processes.
- **Elsewhere:** A moving replica's new machine runs its follower only before it has first opened its ports, so its disk is always a copy.
- **Cost:** A new replica that lastingly loses both meta records before its fork must be emptied by hand.
