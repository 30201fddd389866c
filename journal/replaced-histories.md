# Stopping a history that is replaced, or that runs on old disks

## The problem

Machines that were unreachable during a recovery start again by themselves. Tests that brought them back found two histories that both acknowledged writes, [after one group's salvage](bugs/salvaged-group-served-twice.md) and [at a kept address](bugs/old-edge-at-a-kept-address.md), and [a group that served although its replicas knew better](bugs/proof-of-old-disks-was-not-heeded.md).
In each case some running node had the proof, and nothing carried it to the node that could act.

## One group's salvage

Only the last option was built. The others were judged by the code.

| option | why not, or why |
|---|---|
| `restore finish` logs the history in the directory | The old group could serve until the operator gets that far, and while group 0 has no quorum. A fact is only some replica's word, and the old group carries facts too. |
| `salvage` makes a statement, as `--replace-parent` does | The manual copies only `node.toml` to the edges, and 0.7.0 refuses a new key there. A salvage that is never started would also stop the group. |
| A new replica's certificate is the statement | Anybody gets it in a handshake, so one stray machine of an abandoned salvage would stop the group. |
| **A replica signs, once it serves, that the history in its certificate does** | The authority has signed the history, and a quorum has started it. Any node can check and carry that without a log. |

A spare's claim to a seat is self-signed, so a replica on a spare makes no statement. It only passes others on.

The old replicas' addresses are in no file after `replace --host`, so each edge notes where it has had replicas. An edge that was made after the salvage visits nobody.

History ids grow by the date at each salvage. So a salvage from a folder that has missed two others gets an id below theirs, and its replicas would be stopped as replaced. It avoids that by learning the latest history from any edge or group that runs. If none does, the new replicas' error says to salvage again.

## Proof of old disks

| option | why not, or why |
|---|---|
| A backup with proof stops acknowledging | A primary with the other backups goes on, and nothing is logged. |
| The proof goes in every beat | It would cost bytes in each beat, and a replica that has stopped sends none. |
| A replica that finds a fork stays in replication, without a vote | Every rule that counts live replicas would have to know of it, and so would the model. |
| **Replication stops as before, and the node alone repeats the proof** | To its peers the replica has crashed, which the model covers. |

No rule of who votes has changed, so the Spin model is as it was. The wait for excused replicas only delays a candidate, and the model allows any delay.

The wait runs from when the replica could otherwise stand, and not from the start of its process. After a power cut the switches may be slower than the servers, and the near replicas still connect first.
It does not end at a failed dial, which says nothing while the network is coming up. It is skipped if a member has kept running, so a restart beside a fence costs no more than before.

A first version began the wait anew whenever the replica had not been able to stand for as long as the wait lasts. In seed 1010 the wait was shorter than a tick, so it never ended. It now begins anew only when a voter restarts.

A first version of the simulator's story had one edge, and missed the planted bug that keeps a proof on the backups: a primary that no edge reaches gives way, and its heir has the proof.

## What remains

- Three old disks serve until a node with proof reaches them. Only a witness outside the replicas would end that.
- A replica that restarts knows only the commit point in its last entry. If that entry is the only one lost, it has no proof, and saves the entry as given up.
- An old replica that trusts only a retired authority cannot check a statement under the new one, whose certificate looks like any stranger's. The old key is deleted, so nobody can sign for it. One that runs 0.7.0 knows only the statement that replaces a whole cluster, which would stop the other groups too. Nobody who is upgraded, or has renewed, uses either. `TestAReplicaOfARetiredAuthorityLearnsThatItsGroupWasSalvaged` is expected to fail.
- An old edge that reaches old replicas, and no node with the statement, acknowledges writes. Only a lease would end that.
