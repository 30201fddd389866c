# One slewed or suspended node moved the cluster's clock

**Found by** an independent tester (a model).

**How it showed.** While a time daemon slewed one backup or edge ahead, records' times fell every few seconds, and writes with a second to go were refused after 20 ms. An edge that woke from a suspend told gateways a clock that was behind.

**Cause.** The highest count holds, and nodes counted by a clock that daemons run up to a twelfth fast. Edges left out suspends.

**Fix.** Replicas and edges count by `steady.Unslewed`. So does the count in a replica's pulse: what a slew added between two copies would otherwise be handed back and forth, and add up. An edge's timers keep their clock.

No daemon corrects the raw clock's oscillator either. So the count may lose 500 ppm, in place of 100, once it is 125 ms ahead of the date.

Reading the code showed another fault. `steady.Clock` counted a pause twice if that fell between two of its readings, which the raw clock makes likelier. It now reads the running time last.

**Tests.** `TestAnEdgeCountsSuspendsButNotSlews` in `internal/edge/hub`, `TestAFastOscillatorMakesNoRecordsTimeFall` in `internal/lab/sim`, and `TestAPauseBetweenTwoReadingsIsNoSuspend` in `internal/base/steady`. No test in the project slews a real replica.

**Cost.** A system call for each reading at a replica, a few for each entry, and at most one in 100 µs at an edge. While most replicas' clocks are slewed back, deadlines now hold, and records' times follow in falls of 250 ms.
