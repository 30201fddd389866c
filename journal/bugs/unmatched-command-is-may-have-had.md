# A cancelled command that matched no MQTT filter was `may_have_had`

- **Found by:** an independent test, by a model.
- **How it showed:** a gateway subscribed to `commands/gw-7/+/config`, and was never sent a command for `commands/gw-7/v/open`. Without the `+` it was `cancelled`.
- **Cause:** replicas apply a read's filter, but an edge's feed gives every record of the prefix. The edge asked for a permit for each of those.
- **Fix:** it first takes the commands that do not match out of the answer. Only asking for no permit would have given their payloads to any gateway that put a filter in its read.
- **Test:** `TestACommandThatMatchedNoMQTTFilterCanBeCancelled` in `test`; `TestACommandThatMatchesNoFilterIsNeitherPermittedNorHandedOver` in `internal/edge/reads`.
