# A burst of 20 MB at QoS 2 was cut off

- **Found by:** an independent test, by a model.
- **How it showed:** MQTT.js published 20,000 messages of 1 kB in a loop, and the edge closed its connection.
- **Cause:** Its PUBRELs lie behind the whole burst, so the edge must hold that. One connection could have only 16 MiB of the 256 MiB that all share.
- **Fix:** It may have 80 MiB, which is 1 KiB under every packet id. The largest holder still gives way when the room is full. A larger burst is still cut off.
- **Test:** `TestAClientMayHaveAKilobyteInFlightUnderEveryPacketID` in `internal/edge/mqttconn`.
- **Second fix:** A burst of 1,000 messages of 100 KiB was still cut off, since a connection stored only 16 before their release. Once 16 MiB wait, it now uses all 1,024 ids that its session may hold: `TestABurstOfLargeMessagesAtQoS2IsNotCutOff`.
- **The limit:** 80 MiB beyond the first 1,024 messages. The client then reconnects and repeats the rest, and nothing is lost. Holding every id would take 640 KiB of replicated state for a session.
- **Cost:** `status` can name such a client as one that does not release its ids, while its burst lasts.
