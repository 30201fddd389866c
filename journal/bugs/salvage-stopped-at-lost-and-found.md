# `salvage` failed on a data folder that is a mount point

- **Found by:** an independent tester (a model).
- **How it showed:** For a user other than root it said "open lost+found: permission denied".
- **Cause:** It copied the whole folder.
- **Fix:** It leaves `lost+found` out.
- **Test:** `TestASalvageLeavesLostAndFoundAlone`.
- **Cost:** None.
