# After a split, group 0 switched format alone

**Found by** an independent test, by a model.

**How it showed.** A cluster that was made with one group was split, and then upgraded but for one replica of group 1. Group 0 switched all the same, so the edges could not be rolled back.

**Cause.** A replica knew that there are other groups only from its certificate, which a split does not change. More widely, the switch waited only for nodes that it had been told of at its start. It overlooked two more kinds: the replicas of a planned resize or split, and spares.

**Fix.** The primary goes by the logged map of groups too. It does not switch while a resize or split is planned, since it cannot tell which version those replicas run. A spare says which formats it reads, and one that cannot read the log is unfit, with that reason, so another spare is chosen.
Having the switch wait for spares was considered. The primary asks a spare only every 2 s, and a spare that is down would need the same rule later anyway.

**Tests.** `TestAnOldReplicaHoldsTheFormatOfEveryGroup`, `TestTheSwitchWaitsForAResize`, `TestAClusterThatWasArchivedSplitAndHealedIsUpgradedAndRolledBack`. In the simulator, `TestAnOldReplicaOfAChildHoldsBackItsParentsFormat` and `TestTheFormatStaysWhileOldReplicasMayTakeOver`. Its oracle now checks every group's replicas at a switch, and its edges carry the groups' readiness.

**Cost.** A split cluster needs a running edge in order to switch, as one that was made with several groups always did. A resize or split that is never finished or called off delays the switch, and `status` says so.
