# A gateway that read its backlog at QoS 2 used up a file system's reserve

- **Found by:** an independent test, by a model. Release 0.6.0 drained the same backlog.
- **How it showed:** 57,000 commands of 30 bytes waited on a full file system of 28 MiB. The gateway got about 10,500, and then a few after ever longer pauses. Writes stayed refused until its commands were discarded.
- **First cause:** A gateway now gets one delivery at a time, so each command took an outbox's revision and two advances. That was about 400 bytes of log, to pass 63. Only runs of one consumer's commits were stored in short frames.
- **Second cause:** As a reader went through a parcel of kept records, the keeper copied the parcel's rest at each eighth, to make room among the kept. With 20 gateways that was 3.3 MB of copies beside 0.7 MB of steps.
- **Fix:** From format 7 on, every step of a reader may be in a short frame, whose picks name the earlier commands that it differs from. Within a file system's reserve the keeper counts a parcel's released bytes as room, and does not copy it.
- **Wrong guess:** That short frames would be enough. They drained one gateway's backlog, and not that of 20. Series of 4 KiB and frames of 255 bytes were too small for those, and then the second cause showed.
- **Rejected:** Advancing in strides, which delays a command's `delivered` and leaves the outbox's step. Copying the whole backlog forward, since a kept record takes 54 bytes more than its original.

| on real processes, one run each | before | after |
|---|---|---|
| one gateway | stalls | writes resume after about 16,000 commands |
| 20 gateways, with their commands in turn or interleaved | stalls with short frames alone | writes resume within 18 s |
| commands of 200 bytes, after priority writes have used their share | stalls, as 0.6.0 does | still stalls |

In the store's test a step takes 19 bytes alone, 22 among 20 gateways, and 11 to 15 in batches. Finding picks among 5,000 gateways ran at only 11 MB/s on a busy machine, so the store does it only on a tight disk.

- **Third cause,** of the last row: Four tenths of the reserve are left there. The keeper began to copy the backlog, and ran out of space before it had passed a segment. Reading those copies freed nothing, and from 80% of the reserve the reader had only its allowance.
- **Second fix:** Within a reserve the keeper copies a mostly unread stretch only if its samples show that the whole run fits, with an eighth of the reserve to spare. The reader that holds the log goes on to 90%. Of 16 backlogs in a unit test, 9 stalled before, 9 with the higher share alone, and none with both. This was not run on real processes.
- **Not mended:** Records that are smaller than their steps still grow the log, and a gateway stalls after about 10,600 of 39,952 empty commands. [Setting that room aside](../setting-aside-readers-steps.md) was built, and undone.
- **Tests:** `TestAGatewayReadsItsBacklogAtQoS2OnAFullFileSystem`, `TestReadersStepsTakeLittleDiskHoweverTheyAlternate` in `internal/replica/store`, and `TestASlowReaderOfKeptRecordsDoesNotHaveThemCopiedIntoTheReserve` in `internal/replica`.
