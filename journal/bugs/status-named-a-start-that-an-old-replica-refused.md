# During an upgrade, `status` named a start that the old replicas refused

- **Found by:** an independent test, by a model.
- **How it showed:** One disk hung, and the other replicas restarted. If one of those ran 0.7.0, it refused the `start --without` that `status` had named. If all did, `status` named nothing.
- **Cause:** Release 0.7.0 takes any replica that it hears for a voter, and does not report that it waits for it.
- **Fix:** `status` and `start` say to stop the hung replica first. `status` then names the start.
- **Test:** `TestAHungReplicaMustBeStoppedBeforeRelease070StartsWithoutIt`.
