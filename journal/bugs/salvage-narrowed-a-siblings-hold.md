# A salvage narrowed the hold on which its sibling relied

- **Found by:** an independent test, by a model, by reading.
- **How it showed:** A restored cluster splits, and both groups rely on group 0's hold in the old store. Salvaging group 0 replaced that hold by what it alone still needed, so the old backup could prune the sibling's unread records.
- **Fix:** A hold is only ever added to.
- **Test:** `TestASalvageKeepsWhatItsGroupsHoldHadBefore`.
