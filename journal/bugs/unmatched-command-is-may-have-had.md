# Open: a cancelled command that matched no MQTT filter is `may_have_had`

- **Found by:** an independent test, by a model.
- **How it showed:** a gateway subscribed to `commands/gw-7/+/config`, and was never sent a command for `commands/gw-7/v/open`. Without the `+` it is `cancelled`.
- **Likely cause:** the hand-over is logged for the read's prefix, before the filter applies. No fix has been tried.
- **Test:** `TestACommandThatMatchedNoMQTTFilterCanBeCancelled`, which is expected to fail.
