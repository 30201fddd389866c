# A backup chases checkpoints while its peers' disks are nearly full (partly open)

- **Found by:** the simulator: seed 280464166 at `c38d5cd4`.
- **How it showed:** One backup of five stayed behind for two minutes, and fetched one checkpoint after another. The others served throughout.
- **Cause:** A checkpoint took a quarter of the disk budget. A replica that is short of room writes one whenever log is released, and trims right up to it, even while a peer is fetching the one before.
  So the peers kept under a second of log, and a transfer took about as long. Each time, either the checkpoint or the entries after it were gone.
- **Fix:** A peer that has sent a checkpoint keeps the log after it, for as long as the backup makes progress and the peer's disk is not tight. The backup asks that peer before it gives up.
  If it needs a second checkpoint all the same, it fetches the following entries into memory meanwhile, up to 32 MiB. A replica whose log fills its budget no longer replaces a checkpoint that is being fetched, unless trimming needs that.
- **What failed:** Keeping the log was not enough alone: in the test the peers had room for 0.65 s of it, and a transfer took over 1 s.
  Keeping it on a full disk too was not built, since one slow replica could then stop all writes.
- **Tests:** `TestABackupCatchesUpThoughItsPeersKeepVeryLittleLog` and `TestAPeerKeepsTheLogWhileABackupLoadsItsCheckpoint` in `internal/lab/sim`.
- **Second fix:** If the writes during one transfer exceed the peer's free budget, it must replace the checkpoint itself. It now sends the rest from memory. That alone only let five transfers finish in vain.
  Fetching ahead had also stopped after one large entry, and the backup had asked for another checkpoint as soon as the entries in its memory filled its disk. It now stores and trims them in turn. `TestABackupCatchesUpThoughItsPeersHaveNoRoomToKeepItsCheckpoint` shows this.
- **Still open:** Memory is bounded too: 32 MiB of entries, and a checkpoint of 256 MiB. Beyond that the backup stays behind until the writes ease. It could write those entries to its own disk instead, which has not been tried. That would gain only the room of a checkpoint or two: the peers have as large a budget, and could not keep those entries.
  `TestABackupCatchesUpThoughNobodyHasRoomForTheWritesDuringATransfer` is expected to fail.
- **Also seen:** A first form of that story delayed each piece by 300 ms, and failed with any budget. Answers that take 225 ms longer than beats count as a queue, so the pieces shrink to their least size, which is 2 kB outside the simulator.
- **Cost:** Released log can stay on the sending peer until 30 s after the backup last made progress.
