# A third checkpoint file kept a rebuilt replica out of a full group

- **Found by:** the simulator, with seed 710007891 at `9c118e54`, alone among 16,853.
- **How it showed:** A replica that had fetched a checkpoint said that it had no room for the retained log, although its peers held that log within the same budget. The reader that could have freed space was tied to that replica, so the group stayed full.
- **Cause:** The replica had three checkpoint files, and its peers had two. A store that is short of space gave up the third only while it wrote its next checkpoint. A replica without room stores no entry, so it wrote none.
- **Fix:** `Store.MakeRoom` deletes the third file as soon as the store decides on two, unless a checkpoint is being written to it.
- **Test:** `TestAThirdCheckpointFileGoesOnceItIsNoLongerAfforded`. The seed passes at that commit with this fix.
- **Cost:** None. The next checkpoint would have freed the file.
