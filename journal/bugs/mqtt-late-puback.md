# A PUBACK that was sent after a reconnection acknowledged another record

**Found by** an independent tester (a model).

**How it showed.** MQTT.js finished a command after it had reconnected, and acknowledged it under the old packet id. The next command had that id by then, and was lost when the program died.

**Cause.** Each connection counted its ids from 1.

**Fix.** The id is a function of the record's commit number and the filter, so a message comes again under the id that it had. If one of the last 512 messages had that id, the record gets a hashed one from a range of its own.

Sixteen bits cannot make this exact. A stray PUBACK still hits another record if its own does not come again on that connection, and their ids agree, which is one chance in 32,767 for each message in flight. A count of connections was not chosen: a clean session has nowhere to keep it, and the standard asks for the original id.

**Test.** `TestAPubackFromBeforeAReconnectionMeansItsOwnRecord` and `TestARepeatedPubackDoesNotPassARecordWithTheSameID` in `internal/edge/mqttconn`.

**Cost.** Up to 2 KiB for a connection that gets many records.
