# One old replica held back the format of its own group only

- **Found by:** an independent tester (a model).
- **How it showed:** With one replica of 0.3.0 left, the other groups went to format 4 for good, and plain `status` showed no format. Rolling the edges back then stopped those groups' gateways.
- **Cause:** Each group switched once its own replicas and the edges were ready. Groups never talk to each other.
- **Fix:** A primary tells the edges when its group is ready, in bits that older edges ignore. They tell each group whether all the others are, and a group switches only after 5 s of that. `status` gives each group's format, and says whether a rollback is still possible.
- **Test:** `TestAnOldReplicaHoldsTheFormatOfEveryGroup`, and `TestStatusSaysThatAnotherGroupHasSwitched` in `cmd/harrowgate`.
- **Cost:** No group switches while one is down, or while no edge reaches them all. The switch is not atomic: a replica that stops in its last moments holds only its own group, and `status` then says that there is no rolling back.
