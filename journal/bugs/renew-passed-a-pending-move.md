# `renew` passed a pending move when no replica answered

**Found by** an independent tester (a model).

**How it showed.** The certificates ended while a move was pending, and `renew` succeeded for every node. If the old machine got the new `node.pem`, the move stalled until it was ordered again.

**Cause.** Only the replicas know whether a move has happened. With none answering, `renew` took every move for done.

**Fix.** It leaves out a replica whose move nobody can confirm, renews the rest, and fails with that replica's name. The move gave its folder a certificate, so it can wait.
If that one is ending too, the replica is renewed, or a group whose replicas have all moved could never start again. The take-over still refuses an old machine with a newer certificate.

**Test.** `TestARenewalThatNoReplicaAnswersLeavesOutOneThatMayHaveYetToMove`.

**Cost.** While its group is down, a replica whose move is long done is left out too, and needs a second `renew`.
