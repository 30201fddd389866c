# A reader that was sent back to the oldest record passed deleted records

- **Found by:** an independent test, by a model.
- **How it showed:** All replicas restarted in the time that a restore then lost, and the sink read on. While it was away, the new cluster acknowledged 8,000 readings and a limit deleted 6,000. The sink exited with 0, and its commit cleared the mark in `consumers`. The Go and Python consumers and HTTPS offered the same cursor.
- **Cause:** For a run that it does not know, the cluster offered place 0. A read from 0 accepts every loss up to the moment of that read.
- **Fix:** The replica offers a place before the oldest record that has a date. Such a reader has read all that the two logs share. If no record beyond that has been lost, the place accepts the losses so far, and no later one. Otherwise it accepts none, and is truncated. See `views.Table.Resume`.
- **Rejected:** Having the sink ask its named position first. That mends one reader, and stops it for deleted records that it has read in the lost history. And resuming where the salvage began: an undeclared return to old disks can put that beyond records which the reader lacks.
- **Cost:** If no salvage shows where the histories parted, as after a return to old disks, any loss under the prefix truncates the reader, though it may have read those records.
- **Clients of 0.7.0** take no date from a refused read, so they were still offered 0, and passed a loss that came before their next read. Now no reader of an unknown run is offered 0. The number that is offered passes the earlier losses that lie before every remaining record. Such a client is needlessly truncated by any other earlier loss, as of a discard that is still in the log: `TestAClientOfFormat7ThatIsSentBackToTheOldestRecordIsToldOfLaterLosses`.
- **Tests:** `TestAReaderThatIsSentBackToTheOldestRecordPassesNoLossOfUnreadOnes`, `TestTheReaderOfAnUnknownRunAcceptsOnlyLossesOfRecordsThatItHasRead`.
