# `replace` overlooked pending moves while no replica answered

**Found by** a review (a model) of the guard against two replicas on one machine.

**How it showed.** Replica 1 had been told to leave a host, and had not. With the whole group down, `replace 2 --host` accepted that host.

**Cause.** Only the replicas know whether a move has happened, and their silence was taken for a yes.

**Fix.** For `replace`, a replica that nobody confirms to have arrived counts on both its hosts.

**Test.** `TestAReplacementKeepsOffAHostThatAnotherHasYetToLeave`.

**Cost.** While no replica answers, a host that another replica of the group last left is refused too, even if that was long ago.
