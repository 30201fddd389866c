# One very slow disk kept the cluster down after a power cut

- **Found by:** an independent test, by a model, of `9cc0fc74`.
- **How it showed:** All five replicas lost power, and one disk then took 30 s over each read. No primary was elected, and `start --without` refused, because that replica "is running".
- **Cause:** A cold start needs every vote, and a replica could not vote until it had opened its folder. If it had the newest log, the others also waited for its replay.

## Options

| option | why or why not |
|---|---|
| Let `--without` name it | Chosen. It needs a person, who can know what the cluster cannot: that no disk was put back. |
| The others leave out a replica that is late | They cannot tell a slow disk from a large folder, or from a cut link. Only the replica can. |
| Give up after so long in `Open` | A sound disk with a large log would count as a bad one at every start. |
| Turn slow reads into read errors | A folder of which nothing can be read stops its replica, so there would still be no vote. |
| The replica times its reads, and votes as a damaged disk | Built as an [unsaved vote](../fences-and-unsaved-votes.md) (`77a20f4f`, `dd3c9628`), and removed. It lost acknowledged writes. |

## Why the timed vote was removed

It started the group in 1.2 s beside a disk that took 30 s over each read. But it made a slow disk one of P9's bad disks. If a write is on three disks, of which two come back old,
the other four look just as they do when nothing is wrong. So no threshold is safe, and slow disks are common just after a power cut.

An independent test, by a model, lost about 600 acknowledged writes with one old disk and two sound ones whose syncs took 0.5 s. `9cc0fc74` lost none.
Spin and the simulator had passed, since both had been told to count the slow disk as bad.

- **The rule:** a disk that has given no error never withholds its log. The simulator checks that at every vote.
- **What remains:** a cold start waits for its slowest disk, or for an operator.
- **Tests:** `TestAColdStartWaitsForASlowDiskThatAloneHasAWrite`, which fails with the timed vote, and `TestOperatorStartsAClusterWithoutAReplicaThatIsStillOpeningItsDisk`.
