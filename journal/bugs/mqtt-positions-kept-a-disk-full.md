# An MQTT subscriber's positions kept a disk full

**Found by** the simulator: seed 40845 at `44f98b60`, and then by seeds that were forced to have an MQTT subscriber and a small disk. One plain seed in 2,500 met the first cause.

**How it showed.** After the faults had ended no write was taken for two minutes. The subscriber was connected and acknowledged all that it was sent, but one of its positions held the log.

**Causes.** Each time the position waited for something that needs room on the disk.

| the position | waited for | now | test, in `internal/edge/mqttconn` |
|---|---|---|---|
| Stayed before a gap. | A message that would tell of the gap. The records that followed had been sent for another filter, and no new one could be written. Expired records and those too large for the client do the same. | From format 5 on it passes the gap, and keeps the notice. | `TestAGapHoldsNoRecordsOnAFullDisk` |
| A new subscription's shared one. | The SUBACK, before which nothing was read. That waited for the deletion of a leftover position, which freed nothing and was put off. | On a full disk every subscription reads at once. | `TestANewSubscriptionReadsAFullDiskWhateverItsSubackWaitsFor` |
| The session's own, after UNSUBSCRIBE and SUBSCRIBE of one filter. | The session's new list, which was behind a message. The SUBSCRIBE had called off the position's deletion. | Only opening the position calls that off. | `TestOnAFullDiskAFilterThatIsTakenUpAgainLeavesNoPositionStanding` |
| A leftover of an ended subscription. | The deletion of an earlier leftover, which freed nothing and was put off. | They are tried in turn. | `TestALeftoverPositionThatMustWaitHoldsUpNoOther` |

**Rejected.** A time limit on the gap's hold. It would lose word of the gap on a healthy cluster, for a device whose next command comes hours later.

**Cost.** In format 4 a position before a gap can keep the disk full until the upgrade is finished. Letting it pass lost the notice.
