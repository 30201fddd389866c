# `--keep` deleted the only base of an uncopied group

- **Found by:** an independent test, by a model.
- **How it showed:** A split's new group was lost before its first copy. After `--keep` had passed nothing could be restored, and `verify` exited 0.
- **Cause:** Pruning ignored that such a group is restored from its parent's older log. `verify` passed with no time to restore, as also after a first backup of several groups.
- **Fix:** Pruning keeps what every plan needs. `verify` fails without a time, and a single backup goes on until its groups have one in common.
- **Test:** `TestEveryTimeThatIsOfferedCanBeRestoredWhateverTheStoreDoes`, `TestAFirstBackupOfSeveralTrimmedGroupsHasATimeToRestore`.
- **Cost:** The parent's copy is not pruned past the split while its child is uncopied.
