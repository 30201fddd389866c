# An MQTT session that stayed connected through the upgrade had no position of its own

**Found by** an independent tester (a model).

**How it showed.** Long after the turn to format 4, another session still took its commands.

**Cause.** The format was looked at only when a subscription began.

**Fix.** The door wakes its connections when the format turns, and they make the position then. A session that is away at the turn gets it when it returns.

**Test.** None is left: no client is served in format 3 any more, so the code and its test were deleted.

**Cost.** One commit for each such subscription, at the turn.
