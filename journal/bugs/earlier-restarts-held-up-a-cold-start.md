# Earlier restarts held up a cold start

**Found by** the simulator: seed 2037726 at `e0860c38`.

**How it showed.** All three replicas ran, and the group had no primary for 10 s.

**Cause.** The replica with the newest log had kept running, and had seen each of the others restart more than twice. Such a replica counts as one that keeps exiting for 10 s after its last start, and nobody called a cold start that needed its vote. So a group also stayed down for 10 s after an operator had mended a replica that kept exiting.

**Fix.** Where no ordinary election is possible, the cold start is tried. A run that ends makes the invitation void, as before. An excused replica that keeps exiting is still not invited, and `start --without` may still name it. Only the time at which a replica stands has changed, which the Spin model leaves free.

**Test.** `TestAColdStartDoesNotWaitBecauseAReplicaHasRestartedOften`.

**Cost.** While a replica keeps exiting and the group is down, each of its runs may cost the others a write of their meta records.
