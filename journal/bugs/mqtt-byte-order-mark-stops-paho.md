# A byte order mark in a header stopped a Paho subscriber for good

**Found by** an independent tester (a model).

**How it showed.** Paho for Python failed at the record in every connection, and so never got a later one.

**Cause.** MQTT allows U+FEFF in a string, but Paho 1.6.1 calls a property with it malformed. Text from a file that Windows saved often begins with it.

**Fix.** It is escaped in properties. In a message's topic it stays: Paho takes it there, and a subscriber's own matching would miss an escaped topic.

**Test.** `TestNoPropertyHasAByteOrderMark` in `internal/edge/mqttconn`.

**Cost.** A client that could take the mark gets it escaped too.
