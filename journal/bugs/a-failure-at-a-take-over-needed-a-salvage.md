# A failure at a move's take-over needed a salvage

**Found by** an independent test, by a model.

**How it showed.** In an idle group of three, one replica's disk hung while another replica moved. The new machine took over, and writes stopped. `start --without` refused, and after a `replace` only `salvage` was left. A machine that died in the 0.1 s after the take-over did the same, and so did a site of a group of five.

**Cause.** An idle disk gives no bad sign, and the old machine's own acknowledgement committed its revocation. The new machine then counted as an empty disk, until a quorum of the others had admitted it.

**Fix.** The primary first fences the old machine, and admits no run of it until the revocation is committed. The entry that goes ahead of any fence must now be stored by a quorum without the replicas that are to be fenced. So a move waits beside a disk that hangs. And the new machine is excused, so a `replace` of a machine that dies after the take-over ends the stop, with every write. A fence may come at any time in the Spin model, which needed no change.

| option | why not |
|---|---|
| Only the entry that goes ahead | It leaves the 0.1 s, and longer if the new machine is slow. |
| `start --without` trusts a primary that has kept running | The failed replica and the old machine may have opened a later view, before either had applied the revocation. |

**Tests.** `TestNoMachineIsShutOutWhileTheOthersCannotCommitWithoutIt` and `TestAMinorityThatIsLostAsAMoveTakesOverCanBeReplaced`.

**Cost.** Three more entries, so the group is a replica short for one or two more commits.

**What remains.** The entry that admits the new machine ends its excuse. [A failure just then](an-admission-that-could-not-commit-ended-an-excuse.md) still leaves too few whole disks.
