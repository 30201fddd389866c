# Two restores of one backup drew the same packet ids

- **Found by:** an independent test, by a model. Release 0.7.0 has it.
- **How it showed:** After a restore, a command at QoS 2 was published to a gateway, and expired unreleased. The same backup was restored again. The next command got the same packet id, so the gateway ran the expired one in its place.
- **Cause:** A restore advanced each session's count of ids by a constant, 16,384.
- **Fix:** From format 8 on (`MQTTIDsByHistory`) it advances by up to 16,383 more, by a hash of the new history's id.
- **Second fix:** That let any two restores meet by chance, though the second usually knows of the first. The seam now gives the number itself. It chooses one that is 2,048 from that of every successor which the folder has recorded, of the latest that left a trace, and of a restore by 0.7.0. That holds for three restores, and later ones may have half the room or less. A history's commit numbers begin at the same remainder, so no record or trace needed a new field.
- **Third fix:** An independent test, by a model, still saw ids 448 apart. The edge added up to 8,191 at random to the first id after a restore, which is meant for seams of format 7, and the test had read only the seam. Such a seam as the second fix makes now marks each count, by adding whole rounds of ids, and the edge adds nothing to a marked one. The group's present format would not do, since a seam of format 7 may be followed by an upgrade before the gateway returns. In four more trials of three restores, with `mosquitto_sub`, the closest ids were 2,488 apart.
- **Open:** Two restores that share neither a folder nor a trace still meet by chance: about once in 14,336 for each id that the two have drawn. So can two that know of each other, once one has abandoned over 2,048 ids of one session. A seam in format 7, which only `promote` and one group's salvage still make, has the old rule.
- **Cost:** A restore uses up about 25,600 ids on average, so a session's count comes round sooner.
- **Test:** `TestAfterFormat7HistoriesOfOneCopyDrawDifferentPacketIDs`, `TestRestoresThatKnowOfEachOtherDrawPacketIDsFarApart` and `TestRestoresWhoseSeamsAreApartGiveTheClientIDsAsFarApart`, each with a planted bug.

## Why no rule ends it

This is of a restore that has no record or trace of an earlier one.

| one run | the other |
|---|---|
| A first restore publishes a command under the id x, and dies before the PUBREL. The backup is restored again. A PUBREL for x now runs that command. | There was no first restore, and every id is safe. |

The last restore has the same disks in both, and gets the same packets: Mosquitto's library answers a PUBLISH with a PUBREC whether or not it holds that id, and only the PUBREL, which runs the command, shows the difference.
It must use some id in the second run. The first restore was the same program with the same backup, so it can have used that id too.

- Delivering at QoS 1 after a restore uses no such id, but runs a command twice whenever its PUBACK is lost.
- **Clearing Session Present** was tried, with a scripted server on loopback. It sent a PUBLISH with id 7, took the PUBREC, and closed. On the next connection it sent another message with id 7, and the PUBREL. `mosquitto_sub` 2.0.11 printed the old message, with Session Present 0 or 1, in MQTT 3.1.1 and 5. Paho for Python 1.6.1 printed the new one in all four cases, and so needs no such rule.
- **Disjoint ranges** are the second fix, where restores know of each other. Those that do not can choose only by chance or by the date. Ranges by the date come round, since 16 bits hold few: at one id in 2 s, after nine hours. And two folders that are made within a minute would meet for certain. That was not built.
- So for any rule, take the id that the last restore most likely uses first. A first restore with the same inputs, at a date that gives the same range, uses it as often. A rule can only make that rare, and an even choice makes it rarest.
