# `renew` refused moves that were long done

**Found by** an independent tester (a model).

**How it showed.** Three replicas had moved. The servers' certificates ended, and another replica was replaced and started. `renew` said "nothing was renewed, because replica-0 has yet to move" until that replacement was stopped.

**Cause.** Only the replacement answered. It had never joined, so it knew of no move, and `renew` took that to mean that none had happened.

**Fix.** `renew` believes only a replica whose disk is whole, or that knows of some move. Without one it acts as [when none answers](renew-passed-a-pending-move.md).

**Test.** `TestAReplicaThatNeverJoinedDoesNotStopARenewal`.

**Cost.** A pending move is treated that way too, if only empty or damaged replicas answer.
