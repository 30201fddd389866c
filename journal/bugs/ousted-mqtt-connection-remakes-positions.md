# Open: an MQTT connection that has lost its session makes deleted positions again

- **Found by:** the simulator, at seed 740059400 of commit d92fed45.
- **How it showed:** "The will of mqtt2 is not stored". The disk stayed full, and a full disk stores no will. The log was held by a `mqtt-session-` position of another gateway, for a filter that it had given up.
- **Cause:** A connection resumed that gateway's session and asked to open the shared positions. Its edge was then cut off for 4 s. The client connected to another edge and gave up three filters, whose positions were deleted and forgotten by the session. When the first edge got its answers, the old connection went on to open the session's own positions, which made those three again. Such an open names no connection, and `mayOpen` waits for no check. No session lists the new positions, so nothing moves or deletes them. `mayOpen` of 0.5.0 has no check there either, but that release was not run.
- **Fix:** None was attempted. A check before the open would add a round trip to each resumed session, and would miss an open that is itself delayed. Left to try: have the cluster refuse to make a session's position for a connection that has been replaced. The session may be in another group than its positions.
- **Test:** `TestAConnectionThatWasCutOffDoesNotMakeADeletedPositionAgain` in `internal/edge/mqttconn` is expected to fail. It shows the unchecked open, and only the seed shows the full disk.
