# Two restores of one backup drew the same packet ids

- **Found by:** an independent test, by a model. Release 0.7.0 has it.
- **How it showed:** After a restore, a command at QoS 2 was published to a gateway, and expired unreleased. The same backup was restored again. The next command got the same packet id, so the gateway ran the expired one in its place.
- **Cause:** A restore advanced each session's count of ids by a constant, 16,384.
- **Fix:** From format 8 on (`MQTTIDsByHistory`) it advances by up to 16,383 more, by a hash of the new history's id.
- **Open:** A restore cannot know what another has drawn, and ids have 16 bits. So the two still meet by chance: about once in 16,384 for each id that the two have drawn. A backup of format 7 is restored under the old rule.
- **Cost:** A restore uses up 24,576 ids on average, so a session's count comes round sooner.
- **Test:** `TestAfterFormat7HistoriesOfOneCopyDrawDifferentPacketIDs`, with a planted bug.
