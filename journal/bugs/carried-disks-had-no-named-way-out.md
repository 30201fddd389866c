# A group whose disks were carried to its moving replicas had no named way out

- **Found by:** an independent test, by a model. No release has it.
- **How it showed:** After `move` of every replica, the disks were carried to the new hosts. All waited for a source, and `start --disks-are-current` said to start the old machines, which had no disks. Version 0.7.0 started.
- **Cause:** A moving replica [cannot tell](../whose-a-file-is.md) a carried disk from a leftover of its earlier stay, so it waits for a group that serves.
- **Fix:** Only the advice. The refusal and the manual name the way out: `replace` each, and confirm the disks. A moving replica still cannot be confirmed in place, which would change who votes.
- **Cost:** One more command, copy and restart for each carried disk.
- **Test:** `TestStartNamesAWayOutForDisksThatWereCarriedToMovingReplicas`.
