# An export left out lost writes after a later salvage

- **Found by:** an independent test, by a model.
- **How it showed:** A promoted cluster was split, and its new group salvaged. `export` of the old disks succeeded without 220 of 260 lost writes.
- **Cause:** It asked the group that serves a record whether it had kept that. A group remembers only its latest return in time, and that one had kept all lower numbers.
- **Fix:** For such a group, `export` asks the one that it was split from. If the disk's own group has gone back again, it fails and says so.
- **Test:** `TestExportHasTheLostWritesAfterTheSuccessorIsSplitAndSalvaged`.
- **Second fix:** That left such a disk's lost writes out of reach. A group now lists the views of its log, and `export` finds the last one that the disk has too. The two logs are equal up to there, however often the group has gone back. See `TestExportHasTheLostWritesOfAGroupThatHasGoneBackAgain`.
- **Rejected:** `salvages.txt` has a restore's boundary only in the parent's folder, and lacks the views of a survivor's last entries.
- **Limit:** Replicas of 0.5.0 list no views, and a disk from before format 5 has none. `export` then fails as before.
- **Cost:** It may apply the disk's log once more, and waits up to 5 s for a frozen replica.
