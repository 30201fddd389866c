# After a new group's salvage, commands were called cancelled and still ran

- **Found by:** an independent test, by a model.
- **How it showed:** `restore finish` listed every command from before the split as waiting, and `--cancel-commands` called them cancelled. Gateways got them all the same, and twice if they were sent again as advised.
- **Cause:** A group that a split has made has copies of the earlier commands, and no gateway's position. The review took that for unread commands. Gateways read only group 0's.
- **Fix:** Such a group reports none.
- **Test:** `TestTheSalvageOfAGroupThatASplitMadeHasNoCommandsWaiting`.
