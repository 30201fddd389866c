# A salvage's own copies made the size limit release unread records

- **Found by:** an independent tester (a model), and the simulator: seeds 280037558, 280038673 and 280079840, and 280021022 with `-moves`, at `efa37a7b`.
- **How it showed:** The successor of a survivor with a hole lacked intact unread records, and `salvage` did not list them. With 16.5 MB of log under `retention --max-size 24MiB`, all 250,000 were gone.
- **Cause:** `salvage` lists the losses, and then copies the unread records before the hole to the end of the log. The copies counted against the limit while the originals still did, and are larger than the writes. The limit releases all kept records at once.
- **Fix:** The limit is off while the salvage adds its entries. If records are kept, it is then raised by the size of those entries, so nothing goes sooner than it would have in the old cluster. `salvage` prints the new limit, and the disk budget that it needs. The age limit needed nothing: those entries take no log time.
- **Tried first:** Raising it only by the log's growth left the successor the survivor's room. Near the limit, a few more writes then took every kept record, and not just the oldest. Leaving the copies out of the log's size would mislead a full disk, which uses the same count.
- **Test:** `TestTheCopiesThatASalvageMakesReleaseNothingUnderASizeLimit` in `internal/lab/sim`, and `TestTheCopiesThatASalvageMakesDoNotTripTheSizeLimit` in `test`.
- **Cost:** The successor retains more than the operator asked for, until the operator lowers the limit. No format changes.
