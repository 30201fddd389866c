# Stories that need luck

`go test ./internal/lab/sim -stream N` runs the stories with other random numbers. At `8eda4d8b` we ran the 404 quickest tests with streams 3, 4 and 5, and 23 failed in some stream. One failure was an oracle's, that of healing. None was of safety.

## Mended

| story | cause |
|---|---|
| `ReplicasThatKeepExitingAtTheirFirstWriteAreFenced` | [The product.](a-new-run-passed-for-one-that-lacks-a-link.md) |
| `HealingCopiesNothingForAShortAbsence` | The replica came back for only 10 ms between its absences, which the primary's clock can miss. The oracle then objected to the rebuild. The story now waits until the primary has seen it work. |
| `HealingRebuildsAReplicaThatCanBelieveNoneOfItsPeers` | It named one of a site's two spares. It now names the one that is left. |
| `AnOutdatedPrimaryCallsNoColdStartOnAnotherLogsExcuses` | Its primary sometimes resigned first. It now passes, and fails without its fix, in each of six streams. |

## Not mended

| stories | what is known |
|---|---|
| `ABackupStopsAtItsBudgetAndCatchesUpAfterARelease` | **The product.** With stream 5 the backup holds 67,245 bytes, and its budget is 65,536. That may be [the known excess](reserve-passed-the-budget.md). |
| `ACommandIsBroughtByOneEdgeAndTheOthersAreToldSo`, `AValveWhoseRegistrationsChangePlacesHearsItsNextCommand`, `AnEdgeThatHasReturnedSoonWakesTheValves` | In each, the valve that is woken by its own writes is late. It writes at random times, to a random edge, which is probably why. |
| `HealingPassesOverASpareThatIsTooSmallOrGainsNothing` | It expects the useless one of two spares to be tried first. |
| `AskingForStateGivesUpNoEntry` | Its first write is not committed before its own filter deposes the primary. |
| `TwoStallsDoNotLetAWriteOutlastAThird`, `SmallWritesKeepTheirDeadlinesSoonAfterLargeOnesHaveStalled`, `APrimaryThatLostItsFloorLearnsWhereToFetchFrom` | They expect one particular replica to lead. |
| `ABackupThatNoEdgeReachesGetsEntriesFromAnother`, `OneOfTwoLaggardsOnAFairLinkReturnsFirst` | Each just misses its figure: 28 entries where 27 are allowed, and 8.2 s where 8 are. |
| `AFullBackupThatIsLevelIsNotInTheMargin`, `AReaderThatALimitOutrunsGoesOnWithWhatRemains`, `AReplicaMovesWhileItsOldMachineRunsOn`, `AWillWaitsForRoomOnAFullDiskAndNoLeaseRunsOut`, `AnMQTTGatewayWithANewFilterFreesTheDiskThatItsOldOneHasFilled`, `LaggardKeepsItsLastEntriesWhenEarlierOnesAreReleased`, `LateEntriesAreNotFetchedForEver`, `ReleasedKeptRecordsAreFreedAfterAFailedRead` | Not traced. |
