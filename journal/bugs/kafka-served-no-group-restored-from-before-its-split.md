# Kafka clients got nothing from a group that was restored from before its split

- **Found by:** an independent test, by a model. 0.5.0 has it too.
- **How it showed:** a backup had a split, but no whole copy of the new group. After the restore, that group's partitions gave neither records nor an error.
- **Cause:** a partition begins at the number of its split, which the restored log had skipped. The door went back to the last shared number, and from there forward to the split again.
- **Fix:** when that number itself is refused, the door reads from the shared one, and leaves out the records through the split.
- **Test:** `TestKafkaServesAGroupThatWasRestoredFromBeforeItsSplit`.
