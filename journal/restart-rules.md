# Restarts, votes and who leads

## The problem

P9 asks that an acknowledged write survive a power cut to all five replicas with two of their disks empty,
old or corrupt. Checksums find the first and the last. Nothing finds an old disk: it is a valid disk. So
every start has to be treated as a start on an old disk, and the usual recovery (read the disk, carry on)
is out. We knew from the published errata that the paper's own recovery forgets promises and cannot
finish once every replica has restarted.

The first sketch had rules for this that had been reasoned out and never checked. This is what became
of them.

## Options

| option | why or why not |
|---|---|
| Trust a disk whose checksums hold | One old holder and the two replicas that never had a write make a quorum. It is a planted bug now, and the simulator catches it. |
| Quorums of five for every view change | Safe, but one dead replica stops the cluster. |
| Quorums of three among replicas that kept running or were admitted through the log; all five otherwise | Chosen. The cost is that three restarts at once, with a fourth replica dead, wait for the dead one to be replaced by an empty one. |

## What changed from the first sketch

**The newest log leads; no suffix moves.** The plan was the revisited paper's: the next replica in turn
leads, and fetches the best log's suffix. But every replica already sends every other its head each 20 ms,
so all of them know who has the newest log before anyone stands. Letting that replica stand, as the 1988
protocol does, removes the fetch, and with it the state in which a candidate holds half of someone else's
log. Backups then give up entries only on a conflict, which removes two errata (truncating when asking for
state, and a late start-of-view) by construction. We did not build the other way, so there is no number
for it; it adds at least one round trip and one sync.

**The nonce became the list of boot ids.** The sketch had all five answer a nonce and then persist a view.
Working through a one-round version (votes that echo a nonce) gave a losing schedule: X votes for the cold
view, then stands for a later one; R's old run votes for X, crashes, rolls back, and its new run votes for
the cold view too. The second round exists to prove that every voter's run began before any vote was
cast. The heartbeats already carry boot ids, so an invitation that names all five proves the same in one
round. Ordinary view changes use the same invitation.

**The entry that opens a cold view admits a replica before it commits.** As written, nobody could
acknowledge it, since nobody had rejoined.

**Each roster entry holds the whole roster.** Then no checkpoint needs one: a replica sees its own
admission before it may vote, and that entry tells it the rest.

## Wrong guesses

- We expected the rule that discards an old run's vote to do the work in the forgotten-promise schedule.
  It does not get the chance: a voter that holds the admission has a newer log than the candidate, and
  its vote is refused for that. Our first test of the rule passed only after editing the votes, which was
  the clue. The rule matters when a replaced machine is still running, and has its own test for that.
- Only a replica that knew the committed roster would serve its checkpoint. After a cold start with two
  empty disks and one more restart, nobody knew it, and the opening entry could not commit without the
  empty ones. Three of the first thousand seeds hung there.
- A cold start was also the fallback for a candidate that had lost once. The replica with the newest log
  was a restarted one that had never stood, so it never qualified, and the others lost for ever (3,764
  views in one seed). Now any replica may stand cold after 1.2 s without a primary, and only with the
  newest log.
- A member that could stand waited its turn behind replicas that had yet to rejoin, once a cold start was possible too. Two members with older logs then always came first, and each waited out its
  whole deadline for votes that could not be cast. Seed 73022737 at `3cbdfa0` reached view 55 in two minutes with no primary. Members now take turns among members, and await only members' votes (`7a31b2b`).
  That commit alone mends the seed. Neither rule decides which votes count.

## The rules as built

### Serving entries before rejoining

Before it has rejoined, the run still sends entries to a lagging backup, once its own log is **proved**: it holds an entry that the present primary made, and has no hole before it.
The hash chain then shows that all it has committed, its checkpoint included, is in that primary's log. Without this rule writes could stop, since the roster entry that admits the run may need that backup's acknowledgement.

### Cold votes and new disks

The invitation names every boot id, so every vote is fresh, and the opening entry admits all
five. With three empty or damaged disks the cluster waits, and `status` says so. Only `init` makes a disk
that is empty and whole, so empty folders never start a cluster. Such a disk stops counting as whole when it hears of a view that opened without it,
since it may have been installed again in the place of one that held entries.

### Copies and snapshots of a running replica

Both ends of a connection between replicas name their process. A replica takes messages only from the process that answers at its peer's address, so a second copy of that peer is shut out.

A machine that is put back to a snapshot with its memory resumes a run that is still a member. So beats and votes name the furthest entry that their run has acknowledged.
A peer takes none that is behind a beat which it has heard, answers no invitation of such a run, and reminds the sender of that beat. A run that never sent it counts its disk as damaged, and rejoins under a new boot id.
