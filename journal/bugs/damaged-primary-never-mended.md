# A damaged primary was never mended, and the cluster stopped for good

**Found by** the simulator: seed 7312924 at `89060c7e`, and seed 280016301 at `efa37a7b`.

**How it showed.** With every replica up and one bad disk, nothing was committed for two minutes. The primary said `fetching retained entries`, and the others waited to be admitted. Both seeds began with a cold start, but none is needed.

**Cause.** A circle of three waits. A lagging backup needed an entry that was damaged at the primary. The replica with a good copy had restarted, and its admission could not commit without that backup.
The primary would not fetch from it, since [a member fetched only from members](stale-segment-served-as-committed.md). The backup kept following, so nobody called an election.

**Fix.** What makes a member a safe source is that its log links to the primary's and has no hole. A replica that waits for admission now says in its beat when that is true of it (`Beat.Proved`), and members mend from it too.
The flag takes a spare bit, which earlier versions neither set nor read.

Two other ways were set aside. A primary that resigns gets a cold start only while every replica is up, and none if its members are a quorum. Filling a hole from its end proves each piece, but would be a second kind of repair.

**Test.** `TestADamagedPrimaryIsMendedByReplicasThatWaitToBeAdmitted`, with and without a cold start. Both seeds finish with the fix applied to their commits. The first then takes another course, so it was also run with the fix switched on after it had stuck.

**Cost.** None. A replica of an earlier version is still no source until it is admitted.
