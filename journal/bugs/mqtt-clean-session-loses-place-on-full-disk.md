# On a full disk, a clean MQTT session whose link died missed a command

- **Found by:** an independent tester (a model).
- **How it showed:** Two programs of one gateway had clean sessions, and the disk was full. One's edge was killed, and the other took a priority command. The first returned, and never got it. 0.3.0 loses it too.
- **Cause:** A full disk logs none of the checks that raise a session's marks. So a CONNECT dropped the marks of a clean session that did not end in order, and started at the gateway's shared position.
- **Fix:** The marks of a clean session are always kept.
- **Test:** `TestACleanMQTTSessionWhoseLinkDiesOnAFullDiskKeepsItsPlace` in `internal/replica/broker`.
- **Cost:** Such a client gets again what it acknowledged on the full disk during that connection, or word of a gap if those records have been released.
