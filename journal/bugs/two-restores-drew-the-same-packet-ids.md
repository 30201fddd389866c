# Two restores of one backup drew the same packet ids

- **Found by:** an independent test, by a model. Release 0.7.0 has it.
- **How it showed:** After a restore, a command at QoS 2 was published to a gateway, and expired unreleased. The same backup was restored again. The next command got the same packet id, so the gateway ran the expired one in its place.
- **Cause:** A restore advanced each session's count of ids by a constant, 16,384.
- **Fix:** From format 8 on (`MQTTIDsByHistory`) it advances by up to 16,383 more, by a hash of the new history's id.
- **Open:** A restore cannot know what another has drawn, and ids have 16 bits. So the two still meet by chance: about once in 16,384 for each id that the two have drawn. A backup of format 7 is restored under the old rule.
- **Cost:** A restore uses up 24,576 ids on average, so a session's count comes round sooner.
- **Test:** `TestAfterFormat7HistoriesOfOneCopyDrawDifferentPacketIDs`, with a planted bug.

## Why no rule ends it

| one run | the other |
|---|---|
| A first restore publishes a command under the id x, and dies before the PUBREL. The backup is restored again. A PUBREL for x now runs that command. | There was no first restore, and every id is safe. |

The last restore has the same disks in both, and gets the same packets: Mosquitto's library answers a PUBLISH with a PUBREC whether or not it holds that id, and only the PUBREL, which runs the command, shows the difference.
It must use some id in the second run. The first restore was the same program with the same backup, so it can have used that id too.

- Delivering at QoS 1 after a restore uses no such id, but runs a command twice whenever its PUBACK is lost.
- A count of restores in the backup's store would not tell how many ids the first has drawn, and a restore may have only a copy of that store, or only the right to read it.
