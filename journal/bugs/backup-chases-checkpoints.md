# A backup chases checkpoints while its peers' disks are nearly full (open)

- **Found by:** the simulator: seed 280464166 at `c38d5cd4`.
- **How it showed:** One backup of five stayed behind for two minutes, and fetched one checkpoint after another. The others served throughout.
- **Cause:** A checkpoint took a quarter of the disk budget. A replica that is short of room writes one whenever log is released, and trims right up to it, even while a peer is fetching the one before.
  So the peers kept under a second of log, and a transfer took about as long. Each time, either the checkpoint or the entries after it were gone.
- **Fix:** None yet. Keeping the log for the laggard would use the room that writes need, for as long as the slowest transfer takes. A larger `disk_budget` ends it.
- **Test:** `TestABackupCatchesUpThoughItsPeersKeepVeryLittleLog` in `internal/lab/sim`, which is expected to fail. With a large budget it passes.
- **Also seen:** A first form of that story delayed each piece by 300 ms, and failed with any budget. Answers that take 225 ms longer than beats count as a queue, so the pieces shrink to their least size, which is 2 kB outside the simulator.
- **Cost:** The cluster has one replica less to spare meanwhile.
