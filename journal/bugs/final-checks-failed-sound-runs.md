# The simulator failed three runs in which the product was right

- **Found by:** seeds of `9cc0fc74`, traced by a model. Each replays only at that commit, and passes there with its fix alone.

| seed | what happened | the check now | story |
|---|---|---|---|
| 780023453 | Two faults left a disk of which nothing could be read. Its replica exited, nobody replaced the disk, and the cold start waited, as documented. | Once the faults have ended, an operator replaces a disk that is wholly unreadable for good. | `TestAColdStartGoesOnOnceAWhollyUnreadableDiskIsReplaced` |
| 780054315 | Restored disks held a revocation that the lost history had dropped, so a gateway was rightly refused. The oracle knew only of revocations that came without `broker.Knowing`. | Every revocation is noted, and is recognised by its whole command apart from that mark. | `TestARestorePutsAToolsRevocationInForceThatOnlyTheCopiesKept` |
| 780059910 | Another reader, asleep for 15 s, kept the disks full. A subscriber at QoS 2 waited, as documented, and then got every record. The check allowed 10 s. | Those 10 s stand still while the log says "full" and no MQTT position is the oldest. The limit on the whole wait is unchanged. | `TestAQoS2SubscriberGetsItsRecordsOnceAnotherReaderHasFreedTheDisks` |

The other seeds that were open showed faults of the product: [770066964 and 770018758](read-errors-now-wait-too-long.md), and [770024267](whole-disk-was-damaged-at-its-next-start.md).
