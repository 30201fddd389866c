# A reader that was sent back to the oldest record passed deleted records

- **Found by:** an independent test, by a model.
- **How it showed:** All replicas restarted in the time that a restore then lost, and the sink read on. While it was away, the new cluster acknowledged 8,000 readings and a limit deleted 6,000. The sink exited with 0, and its commit cleared the mark in `consumers`. The Go and Python consumers and HTTPS offered the same cursor.
- **Cause:** For a run that it does not know, the cluster offered place 0. A read from 0 accepts every loss up to the moment of that read.
- **Fix:** The replica offers a place before the oldest record that has a date. Such a reader has read all that the two logs share. If no record beyond that has been lost, the place accepts the losses so far, and no later one. Otherwise it accepts none, and is truncated. See `views.Table.Resume`.
- **Rejected:** Having the sink ask its named position first. That mends one reader, and stops it for deleted records that it has read in the lost history. And resuming where the salvage began: an undeclared return to old disks can put that beyond records which the reader lacks.
- **Cost:** If no salvage shows where the histories parted, as after a return to old disks, any loss under the prefix truncates the reader, though it may have read those records.
- **Open:** A client of 0.7.0 stops at a loss from before the refusal, but is still offered 0 if there is none. It then passes a loss that comes before its next read.
- **Tests:** `TestAReaderThatIsSentBackToTheOldestRecordPassesNoLossOfUnreadOnes`, `TestTheReaderOfAnUnknownRunAcceptsOnlyLossesOfRecordsThatItHasRead`.
