# `start --without` failed just after the replicas had started

**Found by** CI, in `TestAChangeSucceedsOnlyWhenEveryGroupHasIt`.

**How it showed.** `status` offered `start --without 1-2`, and that command then failed with "replica 0 does not hear replica 1".

**Cause.** A replica answers operators a moment before it has heard its peers, and it judges the leave by what it has heard. The command asked once. With `--disks-are-current` it slept for 200 ms for the same reason, which a busy machine can exceed.

**Fix.** Each replica that refuses is asked again, for up to half of `--timeout`. One that has accepted is not asked again, since each acceptance leaves an audit record. The sleep is gone.

**Cost.** A refusal that lasts is reported after 5 s by default. The command's own checks still refuse at once.

**Test.** `TestStartWaitsForReplicasThatHaveYetToHearEachOther`.
