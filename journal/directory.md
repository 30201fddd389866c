# The directory, and how groups share it

## The problem

Groups never spoke to each other, so whatever had to be alike in all of them was made so by the operator's commands. A revocation was a
transaction over five files in the operator's folder, and every command, `status` too, ended by comparing those files with the cluster and committing the difference.
That repair caused 24 of 349 recorded bugs, and the simulator ran none of it. A limit that reached only some groups stayed so until somebody repeated the command.
Edges were known by their place in `cluster.toml`: [deleting one by hand](bugs/edge-name-given-out-twice.md) made `add-edge` give out the identity of another.

## What was chosen

Facts are keys with a value and a stamp. Group 0 decides them, and the higher stamp wins everywhere. Revocations were already of that kind, and any group may log one first.
Each primary pulls from every other group, through the edges, in signed messages. The operator's command still delivers to all groups itself, so it need not wait for a pull.

| question | chosen | not chosen, and why |
|---|---|---|
| What is compared? | A stamp on each fact. | One version for the whole directory. After group 0 goes back in time it gives out the same versions again, and the others would take different contents for equal. A stamp is the commit number, which goes on rising. |
| Who talks to whom? | All pairs, and the one that lacks something asks. | Group 0 pushes. With group 0 down, a group that returns would never hear of a revocation that a third has. It also needs two roles in the code, where this has one. The price is 63 questions and 63 answers for each primary in 3.45 s, at the most groups. |
| By which path? | Through the edges, signed by the replica. | Straight to the other groups' admin ports. A replica's `node.toml` has no other group's addresses, so an upgraded cluster would share nothing until an operator had supplied them, they would have to follow every move, and a firewall that suits today's manual would stop it silently. Edges already have a link to every replica. |
| | | Unsigned. A stolen edge could then revoke the operator, or set a retention of a millisecond. |
| How are millions of revocations compared? | One checksum, and pages by commit number if it differs. | The 256 checksums that a group's replicas trade. A differing part of a full list is 1.5 MB, and would need pages too. |
| Who may change a limit? | Only group 0. | Any group, with the latest clock winning. A group whose clock ran ahead would undo a later change when it came back. |
| `add-edge` with no replica answering | It goes by the folder, and says so. | Refusing. Nothing tells a cluster that has yet to start from one that is cut off, and adding an edge before the first start has always worked. |
| A revocation while the whole cluster is down | The folder records it, `status` warns, and `--again`, `salvage` or `restore finish` commits it. | Recording only what the cluster confirmed. It would leave one file, but a device that is stolen during an outage would be served by the salvaged cluster. |

None of the other options was built. They were rejected by the reasoning above.

## What the design had to get right

- An answer leaves out what its asker already has. A group that has gone back in time must not take an old one, so each names the term that asked. A place in the other group's log likewise holds only in the term that gave it.
- Groups' clocks differ, and a log refuses a revocation that is dated in the future. One that another group has checked therefore has a command of its own.
- A removed edge is revoked for all time. A later revocation of it would then have changed nothing, and left the ticket keys with a thief. So that case still ends the keys.
- A group that is put back may run on certificates that it had since replaced. If the others handed those revocations back, it would shut its own replicas out.

## The audit trail

An operator's change was only in the log file of the primary of the moment. Its record had to resist discards, have a size limit of its own, and hold no log.

| option | |
|---|---|
| An ordinary topic, with exceptions | Not built. Release, discards, retention, kept records and the ledger of losses would each need a case for it, and unread audit records would use the room that is meant for unread readings. |
| **Records in the replicated state, served through the ordinary read** | Chosen. One branch where a query begins, and one that keeps such a reader off the edge's feed. Cursors, named positions and every door work unchanged. A full trail adds 4 MiB to each checkpoint. |
| A size that operators can set | Not built. Lowering it would be a discard. |

Lists of more than 100 names are cut to three, or rotating ten million gateways would write 500 MB of audit records. An operator can still push old records out by making some 15,000 changes, each of which is recorded.
The first version also recorded the empty change with which `status --wait` tries the disks. The process test showed that.

## Wrong guesses

- The simulator seemed to run two groups already. Its seeds never told the groups of each other, so none of the rules about groups was in force there. With the rules on, two of its clients proved to be impossible in such a cluster: a gateway and an MQTT subscriber that follow a prefix which is not one of commands. Those seeds now leave them out.
- `restore finish` seemed to commit the folder's revocations by itself. For a group with nothing to finish it had relied on the repair at the end of each command, and a test of holds failed once that was deleted.
- Two seeds with several groups stopped on a full disk, and that looked like too many records that nobody reads. Counting them showed otherwise: workers of a share could not open their positions on the full disk.
- Stamps first came from the log's clock. An independent test showed that a power cut moves that clock days ahead, and a salvage from before it takes it back. A limit that was set after the salvage then lost to one from the lost history, when a group that had it returned. Counting salvages was no cure either: going back to an older copy a second time lowers the count.
- Commit numbers were no cure in the end: a clock that ran ahead gives a lost history higher ones. Each fact now has an *era* before its stamp. A salvage of group 0 takes the next era after the highest that its data, any `names.bin` or the folder's list of salvages knows, so a second salvage from an older copy does not lower it. The other option was for group 0 to decide its value again when it met a higher stamp. A third group could then have held the old retention for a moment, and deleted by it.
- A revocation from another group first ended no hold, because it comes without a name, and a restored log may lack a newer certificate. But that certificate was issued after the revocation's time, and with group 0's consent. So only a revocation from before the last restore is in doubt.
- The other groups seemed to be enough of a copy outside the log. A cluster of one group has none, so its salvage brought back an old retention. The directory is now in `names.bin` too.
- A list of ids beside the list of edges in `cluster.toml` would have caught every hand edit. But the drill's reference tells people to list only one edge in a copy of the file, so the name went into each edge's own table.

## Not in the directory

Replicas' addresses: a replica needs its peers' before there is a log to read, so they are still traded at each handshake. Consumers' names: a consumer makes its name in each group,
and going through group 0 would make a read wait for it. The folder still has three lists of revocations (asked, applied, refused), in the form that release 0.4.0 can read after a rollback.
