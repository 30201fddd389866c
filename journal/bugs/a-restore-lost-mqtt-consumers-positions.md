# A restore lost MQTT consumers' positions, or could not be finished because of them

**Found by** an independent test, by a model.

**How it showed.** A persistent MQTT consumer that was newer than the restored data got none of the records that were written while it was away. After a salvage of group 0 that happened in healthy groups too.
On several groups, any such consumer made `restore finish` fail for ever, with a false complaint about too many positions.

**Cause.** A lost name was made as a client would make it, and the broker refuses an MQTT position that no session subscribes to. Edges took the position's absence from group 0 for its end, and deleted its branches.
The finish wanted every name in every group, though a subscription is `mqtt-X` in group 0 and `mqtt-X@N` in the others.

**Fix.** Groups compare such positions by their branches' name. A command of format 6 makes one with its filter, without a session, and with its first number `N`. The branches in healthy groups so stay its own, and nothing is read twice there.
A group whose restore is unfinished lists no MQTT positions and no expired sessions for the edges, so they delete nothing on its word.

**Tests.** `TestAnMQTTConsumerThatIsNewerThanASalvagedGroupKeepsItsRecords` and `TestARestoreOfSeveralGroupsIsFinishedWithAnMQTTConsumer`, with `mosquitto_sub`.

**Cost.** Such a position has no session, and so no expiry. If its client never returns, it holds records until an operator deletes it. The finish lists it.
