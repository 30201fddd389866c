# A split's half-copied child was restored from long before the split

- **Found by:** the seeded test of backups.
- **How it showed:** A child's log begins with its parent's entries. If the backup ended before it had copied those, a restore gave the child only that part, and printed its early time. The parent's copy had them all.
- **Cause:** A child went back to its parent's copy only if it had no usable copy of its own.
- **Fix:** Until its copy has reached the split, whichever of the two has more is used.
- **Test:** `TestASplitsChildWhoseCopyHasYetToReachTheSplitIsRestoredFromItsParent`.
