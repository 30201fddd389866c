# A write with a deadline did not leave a dead edge

**Found by** an independent tester (a model).

**How it showed.** One of two edges died. A write that needed a reading of the clock waited out its 15 s and ended as late, where one without a deadline moved in 0.1 s.

**Cause.** The router was not told of the ping for that reading, so it counted no silence.

**Fix.** It is told, as of any request.

**Test.** `TestAWriteThatAwaitsAReadingLeavesADeadEdge`.

**Cost.** None.
