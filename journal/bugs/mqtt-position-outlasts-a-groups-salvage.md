# Open: an MQTT session's position outlasts the salvage of its gateway's group

- **Found by:** an independent test, by a model.
- **How it showed:** Group 1 was salvaged from a copy that was older than a gateway's persistent session. After two clean starts, `consumers` still listed its `mqtt-session-` position in group 0, behind a command that the gateway had acknowledged. Writes of twice the disk budget to other topics went through.
- **Cause:** Only the session lists its positions, so a clean start that finds no session deletes none.
- **Fix:** None was attempted. The position must stay for a client that resumes. Left to try: have an edge delete it at a clean start in a group that has been salvaged. An edge can name the position only by the client's identifier and filter, so that would cost each clean subscription a further command for good, and would miss a filter that the client has dropped.
- **Test:** `TestACleanStartEndsThePositionOfASessionThatItsGroupsSalvageLost` is expected to fail.
