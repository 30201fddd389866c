# A read of a stretch of time ended early, and succeeded

**Found by** an independent test, by a model.

**How it showed.** While the disks stalled, `consume --since --until` printed 7 of a stretch's 21 records and exited with 0. A reader whose clock was 10 s fast got 101 of 239.

**Cause.** A record is dated when it is logged, and may be committed much later. `consume` slept until 2 s after `--until` by its own clock, and then took the end of the log for the end of the stretch. A barrier needs no disk, so it proves nothing about entries that wait for one.

**Fix.** `consume` first asks every group whether all records from before `--until` are committed. Any replica that has applied a later entry can say so. Otherwise the primary notes its date and its last entry, and answers once a quorum still follows it and that entry is applied. Logging an entry instead would fail on a full disk.
The answer also says where the date last fell, so a stretch does not end at a record that was dated ahead. Times such as `2h` count from the cluster's date.

**Tests.** `TestAStretchIsNotReadWhileItsRecordsWaitForTheDisks`, and `cmd/harrowgate/consume_span_test.go`.

**Cost.** `--until` needs an edge and replicas of this version. It and `--since 2h` each take one more handshake.
