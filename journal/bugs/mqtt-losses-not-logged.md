# An edge logged only one MQTT loss or refusal a second

**Found by** an independent tester (a model).

**How it showed.** Ten gateways had each lost a command, and the log named one. In MQTT 3.1.1 the log is the only sign.

**Cause.** Lines were limited by their text alone.

**Fix.** Losses and refusals are limited for each credential. A loss is logged as soon as a read finds it.

**Test.** `TestMQTTRefusalsOfEachCredentialAreLogged` in `test`.

**Cost.** A fleet that is refused all at once writes a line for each gateway.
