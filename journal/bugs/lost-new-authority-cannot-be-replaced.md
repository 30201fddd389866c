# A rotation whose new key was lost could not be replaced

- **Found by:** reading the code, by a model, and then shown on real processes.
- **How it showed:** `authority/` was put back from a backup of before `rotate`. Renewals got 503, and `rotate`, `retire --force`, `renew` and `credential issue` all asked for a newer copy.
- **Cause:** A folder that has missed a rotation is refused, since what it issues would be shut out. Nothing let an operator say that no newer copy exists.
- **Fix:** `authority rotate --key-lost` begins another rotation, in which the lost authority is still trusted. Its certificate comes from an edge, and the old authority has pinned it in that edge's own. Devices that had moved renew once more, and `retire` drops both.
- **Rejected:** Calling the rotation off would shut out every device that has moved. Doing this without a flag would let any old copy outdate the current one by mistake.
- **Limit:** Once `retire` has begun, the nodes have certificates of the new key, and the old one is meant to be worthless. It must not be able to take the cluster back.
- **Tests:** `TestARotationCanBeginAgainAfterItsNewKeyIsLost`. `TestOnlyABackupFromAfterARotationReplacesALostAuthority` shows the limit.
