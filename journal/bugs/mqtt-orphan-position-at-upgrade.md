# A replaced MQTT connection made a position that nothing deleted

**Found by** an independent tester (a model).

**How it showed.** A gateway's link died during the upgrade, and it came back at another edge with a clean start. After the turn to format 4 a position `mqtt-session-…` held the log, and no clean start removed it.

**Cause.** The [fix that gives connected sessions their positions](mqtt-upgraded-session-has-no-position.md) also woke connections that had been replaced in format 3, and did not know it.

**Fix.** The connection first checks that it still has its session.

**Test.** None is left: no client is served in format 3 any more, so the code and its test were deleted.

**Cost.** One check for each such connection, at the turn.
