# Open: fresh MQTT response topics use up the limit on topics

- **Found by:** a trial of stock clients, by a model.
- **How it shows:** Each request names a new response topic. Once the limit on topics is reached, responses are refused, though every earlier one was read.
- **Cause:** A topic lasts until an operator deletes it, since its offsets must go on.
- **Why it is open:** It needs topics that are declared to be temporary, which is [a new feature](../mqtt-wills-and-retained.md). No fix has been tried.
- **Test:** `TestFreshMQTTResponseTopicsDoNotUseUpTheLimit` in `test` is expected to fail.
