# Two faults at the primary that the new fences misjudged

- **Found by:** an independent test, by a model, on real processes at `8ad34166`. Nothing was lost or doubled.

| how it showed | cause | fix | test |
|---|---|---|---|
| With only the link between the primary's site and one other cut, that site was fenced and rebuilt. One more death then stopped writes. Release 0.7.0 did neither. | A replica without a primary stores nothing, so it gave no proof of work. | It works if a working backup could feed it. | `TestEveryStopHasACommand`, with a site that is `aside` |
| The primary's disk hung while backups restarted. `status` named a start without the primary, which was accepted, and nothing started. | The backups went on following it. | They stop once an operator has left it out. | `TestAStartLeavesOutAReplicaWhoseDiskHangs`, and the pairs whose third fault comes `before` |

- **Cost:** A restart beside such a cut can need an operator, which the fence had spared.
