# An edge stayed in format 4 after the replicas were restored to before the upgrade

**Found by** an independent tester (a model).

**How it showed.** All replicas were put back to snapshots from version 0.3.0, and the edges ran on. MQTT subscribers got no commands, and persistent MQTT 5 clients could not connect. The first replica that was upgraded again then exited, since its state differed.

**Cause.** An edge never lowered the format that it had heard of, so it sent MQTT commands of format 4. Version 0.3.0 logged and skipped them. The later version ran some of them when it applied the same log.

**Fix.** An edge that finds a working quorum in an earlier format for a second goes back to that, as it does with views and commit numbers. A log of format 3 is read without the flags and fields of format 4, exactly as version 0.3.0 reads it.

**Test.** `TestAnEdgeGoesBackToTheFormatOfRestoredReplicas` in `internal/edge/uplink`, and `TestAnMQTTConnectOfFormat4DoesNothingInFormat3` in `internal/replica/broker`.

**Cost.** None.
