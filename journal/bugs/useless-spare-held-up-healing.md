# A spare that could never take over held up its group's healing

- **Found by:** reading.
- **How it showed:** A spare whose disk budget was below the log's size got a seat. One that answered and never caught up kept its seat until `heal remove`, beside free spares, and no alert fired.
- **Cause:** The primary asked only whether the spare answered.
- **Fix:** A spare tells its budget, and is unfit while that is below what the primary's data takes. It also counts its gains: each time that its copy lacks fewer entries than ever before, or none. After 10 minutes without one, or the delay if that is longer, the seat goes to a spare that has not been stuck. If there is none, it stays, and the alert fires.
- **Rejected:** A deadline for the whole copy, which may rightly take hours. Refusing a stuck spare for a fixed time: two of them would take turns for ever.
- **Test:** `TestHealingPassesOverASpareThatIsTooSmallOrGainsNothing`, `TestHealingKeepsASpareThatWaitsForAnotherReplica`, `TestAReplicaWhoseDiskHangsIsRebuiltOnASpareWithRoom`.
