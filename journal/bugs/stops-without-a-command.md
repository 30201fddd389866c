# Stops for which `status` named no command

- **Found by:** an independent test, by a model, on real processes at `4935ae46`. Nothing was lost or doubled.
- **Fix:** [Proof of work](../proof-of-work.md), which also has the cost.

| how it showed | cause | fix | test |
|---|---|---|---|
| Beside a fence, one unreadable sector at a restart stopped writes for good. | The replica waited for a quorum of other whole disks, which the fence had made impossible. | An excused replica stands for a whole disk, under guards. | `TestAnUnreadableLogBesideAFenceStopsNoWrites` |
| A replica that exited at each write was never fenced or rebuilt. | Each new process put the clocks back. | Only work does. | `TestReplicasThatKeepExitingAtTheirFirstWriteAreFenced` |
| A fenced replica whose disk hung stopped a start that did not need it. | The invitation ended its excuse. | A cold start leaves the excused out. | `TestFencedReplicasThatReturnWithHungDisksStopNoStart` |
| An old folder refused peers that had been rebuilt, so a power cut left the group down. | `start --without` refused a replica that answered. | It takes one that is out of touch, and `status` names it. To believe a seat on other nodes' word would give a stolen folder a vote. | `TestAPowerCutHasARemedyThoughAnOldFolderKnowsNoneOfTheRebuiltPeers` |
| A restart just after a site's disks hung left a primary that committed nothing. | `start --without` refused any group with a primary. | It takes one that has committed nothing for 10 s. | `TestAStartLeavesOutAReplicaWhoseDiskHangs` |
| A spare that died soon after each start kept its seat. | Each process counted its gains from 0, and any change passed for progress. | After three restarts its gains no longer count. | `TestHealingTurnsFromASpareThatDiesSoonAfterEachStart` |
| A replica that a full disk kept from rejoining held up another's rebuild. | It was heard, so it was not fenced. | It does no work, so it is. | `TestAReplicaThatAFullDiskKeepsFromRejoiningHoldsUpNoRebuild` |
