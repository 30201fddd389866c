# A spare ignored its data disk

- **Found by:** an independent test, by a model, at `4935ae46`.
- **How it showed:** A spare was installed as a replica is, with its disk at `data/`. At a rebuild it filled the system disk, and was called unfit.
- **Cause:** Its replica's log was in `seat/data/`. The seat appears by one rename, so nothing can be mounted there.
- **Fix:** If the spare has a `data/`, the log goes into a folder there that is named after the seat, and `seat/data` links to it. So 0.7.0 still finds it after a rollback.
- **Not chosen:** One fixed folder, emptied whenever the spare has no seat. A spare that was installed anew over its old disk would delete what may be a group's last copy. Only the folder that an ended seat links to is deleted.
- **Second fix:** A spare that could not write its `data/` took the seat, and then exited at each start. It now refuses the seat, and is called unfit.
- **Tests:** `TestASpareKeepsItsReplicaOnTheDiskAtItsDataFolder` and `TestASpareTakesNoSeatThatItsDataFolderCannotHold`.
