# `resize --call-off` succeeded after the new replicas had taken over

**Found by** an independent test, by a model.

**How it showed.** After a resize from three replicas to three others, it exited 0. A script would then remove the only replicas that serve.

**Cause.** It told "too late" by the group's size alone.

**Fix.** It also fails if the group's latest resize is the one that serves.

**Tests.** `TestCallingOffFailsOnceAsManyOtherReplicasHaveTakenOver`.
