# Two live MQTT sessions evicted each other while seven idle ones stayed

**Found by** an independent tester (a model).

**How it showed.** A credential had seven old persistent sessions. Two programs with clean sessions then ended each other at every message.

**Cause.** Any session that was not persistent gave way before any that was.

**Fix.** A session that has ended gives way first, and then the one that has been unused for longest.

**Test.** `TestTheLongestUnusedMQTTSessionGivesWay` in `internal/replica/broker`.

**Cost.** Format 4.
