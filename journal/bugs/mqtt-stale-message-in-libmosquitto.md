# Mosquitto's library handed on an old message in place of a new one

- **Found by:** an independent test, by a model.
- **How it showed:** `mosquitto_sub -q 2` with a clean session ran a cancelled command 33,000 records later, and lost the record that had its packet id. With a persistent session, 225 failures of its link under load doubled 351 of 67,000 records, and lost as many.
- **Cause:** The library keeps every copy of a PUBLISH that has had no PUBREL, also through a clean start. Ids came round with the commit numbers. The edge avoided such ids only in a persistent session, and only the last 4,096.
- **Fix:** Deliveries [reuse the few ids](../mqtt-packet-ids.md) that are known to be free, and draw others from a count that outlasts the session.
- **Test:** `TestMosquittoGetsEachRecordOnceAfterThousandsOfFailuresWithAFullWindow` and `TestACleanStartAvoidsTheIDsOfUnreleasedMessages` in `internal/edge/mqttconn`; `TestAStockClientWithoutASessionNeverRunsACancelledCommandThatItHolds` in `test`; the simulator.
- **Cost:** A clean session waits for a commit when it needs more ids than it has had. Its credential keeps a seat for the count.
- **The limit:** The ids run out in the end, which [no server can prevent](../mqtt-what-no-server-can-fix.md#further-limits). `TestAPacketIDThatWasGivenUpIsUsedAgainOnlyAfterAllOthers` shows how late. If a salvage or the limit on receipts forgets all of a credential's sessions, its new count can meet a held id by chance.
