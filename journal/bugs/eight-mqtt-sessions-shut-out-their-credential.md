# Eight MQTT sessions that could not give way shut out their credential

- **Found by:** an independent test, by a model.
- **How it showed:** a ninth CONNECT got 0x97 beside eight persistent members of a shared subscription, or after eight starts of a device with tags and new identifiers.
- **Cause:** the seats beyond the eighth were considered only if some session could have given way.
- **Fix:** in format 6 such a client takes a further seat. With 16 persistent sessions that cannot give way a 17th is still refused, but a clean one is not.
- **Test:** `TestMQTTSessionsThatMayNotGiveWayLeaveFurtherSeats`.
