# An MQTT connection that had lost its session made deleted positions again

- **Found by:** the simulator, at seed 740059400 of commit d92fed45.
- **How it showed:** "The will of mqtt2 is not stored". The disk stayed full, and a full disk stores no will. The log was held by a `mqtt-session-` position of another gateway, for a filter that it had given up.
- **Cause:** A connection resumed that gateway's session and asked to open the shared positions. Its edge was then cut off for 4 s. The client connected to another edge and gave up three filters, whose positions were deleted and forgotten by the session. When the first edge got its answers, the old connection went on to open the session's own positions, which made those three again. Such an open names no connection, and `mayOpen` waits for no check. No session lists the new positions, so nothing moves or deletes them. `mayOpen` of 0.5.0 has no check there either, but that release was not run.
- **Fix:** The open carries a commit number after which its connection is known to have had the session. The cluster refuses to make the position if that name may have been deleted later, and gives the deletion's number. The connection checks its session, and only then opens again with that number. So no delay at any step can undo a deletion, also if the session is in another group.
- **Cost:** Format 6. A new persistent subscription can take one more check and one more open. In a group other than 0 that is usual, since the connection has no number of that group at first. A resumed session pays nothing.
- **Test:** `TestAConnectionThatWasCutOffDoesNotMakeADeletedPositionAgain` in `internal/edge/mqttconn`, and `TestAnOpenUndoesOnlyThoseDeletionsOfASessionsPositionThatItsConnectionKnows` in `internal/replica/broker`. The seed passes.
