# A burst of 20 MB at QoS 2 was cut off

- **Found by:** an independent test, by a model.
- **How it showed:** MQTT.js published 20,000 messages of 1 kB in a loop, and the edge closed its connection.
- **Cause:** Its PUBRELs lie behind the whole burst, so the edge must hold that. One connection could have only 16 MiB of the 256 MiB that all share.
- **Fix:** It may have 80 MiB, which is 1 KiB under every packet id. The largest holder still gives way when the room is full. A larger burst is still cut off.
- **Test:** `TestAClientMayHaveAKilobyteInFlightUnderEveryPacketID` in `internal/edge/mqttconn`.
- **Still open:** `TestABurstOfLargeMessagesAtQoS2IsNotCutOff` is expected to fail. The client reconnects and repeats its messages. Storing them as they come would need up to 65,535 held ids in a session, which is 640 KiB of replicated state. That has not been tried.
