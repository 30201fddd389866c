# An export left out lost writes after a later salvage

- **Found by:** an independent test, by a model.
- **How it showed:** A promoted cluster was split, and its new group salvaged. `export` of the old disks succeeded without 220 of 260 lost writes.
- **Cause:** It asked the group that serves a record whether it had kept that. A group remembers only its latest return in time, and that one had kept all lower numbers.
- **Fix:** For such a group, `export` asks the one that it was split from. If the disk's own group has gone back again, it fails and says so.
- **Test:** `TestExportHasTheLostWritesAfterTheSuccessorIsSplitAndSalvaged`.
- **What remains:** That disk's lost writes cannot be exported. The folder's `salvages.txt` has the earlier boundaries, which is the fix left to try. See `TestExportHasTheLostWritesOfAGroupThatHasGoneBackAgain`.
