# A replica said that its cluster served nobody, though it did

- **Found by:** an independent test, by a model.
- **How it showed:** A standby's replica was down at the promotion, with more of the log than the others. After `replace` it started on its old `data/`, exited with status 3, and said that too many disks were bad and that the cluster had stopped.
- **Cause:** The exit is right, since that folder has writes which the cluster lacks. But the replica is not told whether its proof has stopped the cluster, or an operator has already chosen to go on, and the message assumed the first.
- **Fix:** The message has the operator look at `status`, and names the step for each case. No test checks its words.
