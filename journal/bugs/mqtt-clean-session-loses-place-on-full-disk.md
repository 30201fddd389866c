# Open: on a full disk, a clean MQTT session whose link dies can miss a command

- **Found by:** an independent tester (a model).
- **How it showed:** Two programs of one gateway had clean sessions, and the disk was full. One's edge was killed, and the other took a priority command. The first returned, and never got it. 0.3.0 loses it too.
- **Cause:** A full disk logs none of the checks that raise a session's marks. So a CONNECT drops the marks of a clean session that did not end in order, and starts at the gateway's shared position.
- **Fix:** Not yet attempted. Keeping the marks would repeat commands instead of losing them.
- **Test:** `TestACleanMQTTSessionWhoseLinkDiesOnAFullDiskKeepsItsPlace` in `internal/replica/broker`, which is expected to fail.
- **Cost:** None.
