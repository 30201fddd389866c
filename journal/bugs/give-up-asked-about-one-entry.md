# `archive give-up --gone` gave up records that the replicas could read

- **Found by:** an independent test, by a model. No release has it.
- **How it showed:** The archive's store lost five objects, and still answered. The operator called it gone, and named a second backup that was far behind. The command gave up 9,414 of 23,056 records, nearly all intact.
- **Cause:** To save time with a silent store, the replicas were asked about only the last entry of its first span.
- **Fix:** They are asked about every block of every span, a few at a time. The questions end early only once the store has answered no replica for 10 s. Where a volume's index is unreadable, only the span's last entry there is tried too.
- **Cost:** Each replica makes one request for each lost object, and reads the volume's index again for each eight. A silent store takes up to 15 s in each group, where it took 5.
- **Test:** `TestNothingIsGivenUpThatAReplicaOrAnotherBackupHas`.
