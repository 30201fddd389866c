# Disks that were carried to moving replicas never started

- **Found by:** an independent test, by a model. The fix for [data of an earlier stay](../whose-a-file-is.md) had caused it.
- **How it showed:** Three replicas were told to move, and their disks were carried to the new hosts. Each waited for a group to copy from, and `start --disks-are-current` refused.
- **Cause:** A new machine could not tell a carried disk from one that an earlier stay has left, so it copies from a source. It took no command meanwhile.
- **Fix:** It reports such a disk as a copy, with its last commit number, so `status` names the command, and that makes its usual checks against the edges. The command then has those machines take their places, as after `replace --host`, and confirms their disks. A disk that a source has begun to overwrite cannot be claimed.
- **Second fix:** An independent test, by a model, had two replicas move back onto the data that they had left, in a power cut. `status` named the command, which shut out the machines with the current disks, and an acknowledged write was lost. The two can be told apart after all: a moving replica's folder now says when the replica reached the machine that it leaves, and only data of that stay may be claimed. `TestDataThatAnEarlierStayLeftIsNotTakenForACarriedDisk` shows it. A folder that `move` of 0.7.0 made does not say, so use `replace` there.
- **Rejected:** Taking the place without an operator, after a wait. The old machine may only be down, and have later writes.
- **Tests:** `TestDisksThatWereCarriedToMovingReplicasStartOnceTheyAreConfirmed`, `TestMovingReplicasAreNotSeatedOnDisksThatLackAWrite`.
- **Cost:** 0.7.0 started on such disks without the command.
