# Records for MQTT subscribers escaped every memory limit

- **Found by:** an independent tester (a model).
- **How it showed:** Two records of 256 KiB for 4,000 slow subscribers took an edge to 3.4 GiB.
- **Cause:** The MQTT door told the read side that an answer had left as soon as the connection had copied it.
- **Fix:** An answer of over 8 KiB counts until its last record has left the socket, so subscribers take turns as other readers do.
- **Test:** `TestMQTTSubscribersThatStopReadingDoNotFillAnEdge` in `test`.
- **Cost:** A subscriber that takes under 1 kB/s of a large answer is disconnected while others wait for memory.
