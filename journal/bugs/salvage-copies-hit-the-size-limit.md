# A salvage's own copies made the size limit release unread records

- **Found by:** the simulator: seeds 280037558, 280038673 and 280079840, and 280021022 with `-moves`, at `efa37a7b`.
- **How it showed:** The successor of a survivor with a hole lacked intact unread records, and `salvage` did not list them. The old cluster had been under its `retention --max-size`.
- **Cause:** `salvage` lists the losses, and then copies the unread records before the hole to the end of the log. The copies counted against the limit while the originals still did, and are larger than the writes. So the limit released the oldest records.
- **Fix:** The limit is off while it copies. If the log has grown, the limit is raised by as much, and `salvage` says so. The successor then has the room that the survivor had.
- **Test:** `TestTheCopiesThatASalvageMakesReleaseNothingUnderASizeLimit` in `internal/lab/sim`.
- **Cost:** The successor's limit can be higher than the operator set it. No format changes.
