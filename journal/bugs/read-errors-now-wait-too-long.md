# Lasting read errors held up a cold start, a split or a resize

- **Found by:** an independent test, by a model, of `efd46295`, and seeds 770066964 and 770018758 at `9cc0fc74`. The first commit has a replica give up unreadable files only to peers that have the whole log. Without it, passing read errors lost acknowledged writes.

| how it showed | cause | fix | test |
|---|---|---|---|
| A cold start never ended. | The replica could not vote without saving the view. It waited for a peer whose hole only a primary could fill. | It [votes unsaved](../fences-and-unsaved-votes.md), as a damaged disk. | `TestReadErrorsBesideAHoleDoNotStopAColdStart` |
| The first write took 30 s. | The same wait, for peers that checked their logs only after `checkDelay`. | The same. | `TestOneDisksReadErrorsDoNotDelayAColdStart` |
| The same, if the unreadable disk showed the newest log. | The others waited for that replica to lead. | It offers only its commit point, and does not stand. | `TestAColdStartPassesOverTheNewestLogIfThatCannotBeWrittenTo` |
| A split or resize hung while a new replica could read neither meta file. | The folder might have been whole, so no follower wrote to it. It waited for whole peers, which waited for the fork. | It asks the old primary, which proves by a barrier that there has been no fork. | `TestANewcomersReadErrorsHoldUpNoResizeOrSplit`, and with processes `TestAResizeEndsThoughANewReplicaCannotReadItsMetaFiles` |
| It stood still for 30 s more after the errors had ended. | The fork waits for each new replica to check its log, and one that had restarted waited `checkDelay` first. | A replica without a primary begins its check 1 s after its replay. | The same. |

Any old replica's word that there has been no fork would be simpler than a barrier. But a primary that was frozen before the fork says so too: `TestNewReplicasKeepUnreadableFoldersAgainstADeposedPrimarysWord` fails without the barrier.

A new replica that can read back none of the log or checkpoints that it writes still holds up the fork. It has no copy, and `status` names it.
