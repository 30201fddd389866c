# A model of rejoining, cold starts, checkpoints and deadlines

## The problem

The [rules for restarts](restart-rules.md) are our own, and only the simulator had tried them. It samples schedules, and the
losing ones that we had found by hand need several restarts and votes in one exact order.

## Options

| option | why or why not |
|---|---|
| More simulator seeds | They run the real code, but cannot show that no schedule is left. |
| Spin, on a model written apart from the code | Chosen. It is one small package and a C compiler, so the check can run in CI. |

The model (`internal/replica/vsr/model/rejoin.pml`) has no timers: anyone may stand at any moment. Messages stay in the network
for ever, and a disk may come back empty or old. It leaves out damaged entries and unsynced writes. The property is that a committed entry is in the log of every
later primary, and that no view has two.

## Figures

`scripts/check-model`: 19 s on a busy 32-core machine, and 86 s of processor time. States are stored as hashes, so a
collision could hide one.

| replicas | entries | candidacies | restarts | states | result |
|---|---|---|---|---|---|
| 3 | 3 | 2 | 2 | 3,242,530 | holds |
| 3 | 4 | 1 | 2 | 996,814 | holds |
| 5 | 3 | 1 | 1 | 2,330,048 | holds |
| 5 | 3 | 1 | 2 | 54,810,658 | holds |

The last row took 8 minutes, so the script runs it only when asked: `-DN=5 -DENTRIES=3 -DCANDIDACIES=1 -DRESTARTS=2`.

A model that cannot fail shows nothing, so the script also removes one rule at a time, with three replicas:

| mistake | states until it fails |
|---|---|
| Trust a disk after a restart | 1,415 |
| Count the vote of a newer log | 3,532 |
| Rejoin before the admission commits | 12,171 |
| Start cold on a quorum | 28,345 |
| Start cold however many disks are empty | 56,898 |
| Vote before rejoining | 63,754 |
| Answer an invitation that names another run | 248,546 |

## Installing a checkpoint

The simulator found two ways in which a laggard that installed a checkpoint dropped its copy of a committed entry. The model had
left checkpoints out. Its first property could not have shown the loss either, since a checkpoint stands in for the entries before it.
So there is a second: until retention releases a committed entry, a quorum of replicas each have a copy or have lost a disk.

With three replicas and two transfers (`-DTRANSFERS=2`), today's rules hold. The script runs only the first row, since each of the others takes about 40 s.

| entries | candidacies | restarts | states |
|---|---|---|---|
| 3 | 1 | 0 | 240,196 |
| 4 | 1 | 0 | 2,629,967 |
| 3 | 2 | 0 | 3,890,242 |
| 3 | 1 | 1 | 5,768,601 |

Each of the old rules breaks the second property, at the size of the first row:

| old rule | states until it fails |
|---|---|
| Take a checkpoint as a short cut while the log ends in unproved entries | 79,899 |
| Take one because the next entry to prove is released, though later ones are retained | 79,363 |
| Go on with a transfer through any change of view | 54,210 |

The third is the rule that [`10f34dc` replaced](catching-up.md#a-transfer-that-dropped-a-committed-entry), so the simulator's finding was a real loss of a copy.

We expected that installing a checkpoint from a later view would fail too. It did not with four entries, so it is not among the mistakes.

## Dropping entries with deadlines

`vsr/deadline.go` cuts entries from a log on the word of voters. It had [lost an acknowledged write](bugs/acknowledged-entry-dropped-on-a-later-runs-word.md) in the simulator before it was released,
and was not in the model. The choice was to delete it, and have paused backups commit writes late again, or to model it. `deadlines.pml` models it, and found no hole, so it stays.

The model has no clock. Every write may be overdue: a backup may hold back any acknowledgement, a primary may resign with a quorum in hand, and each permitted drop may happen or not.
No replica remembers its commit point when it drops, and any run but an entry's maker may say anything of that entry. A third property says that no replica drops a write which its own view committed.

| replicas | entries | candidacies | restarts | other bounds | states | result |
|---|---|---|---|---|---|---|
| 3 | 4 | 1 | 1 | | 1,513,267 | holds |
| 3 | 4 | 2 | 0 | no cold start | 957,775 | holds |
| 3 | 5 | 1 | 1 | no cold start; it begins with a deposed primary | 2,923,619 | holds |
| 5 | 3 | 1 | 0 | | 3,231,719 | holds |

| mistake | states until it fails |
|---|---|
| A primary does not vouch for what it commits | about 150 |
| Judge the write alone, and not the entries after it | about 24,000 |
| Take the word of any run of the entry's primary | about 12,000 |
| Drop before the entry's view has ended | about 68,000 |
| One witness too few | about 164,000 |
| A witness that has not rejoined | about 327,000 |
| Take the word of a later run that a deposed primary admitted, which is the bug that the simulator found | about 1,900,000 |

The last needs five entries, two elections and a restart. From the usual start it was found after 10.8 million states, and the search of that size without the mistake had not ended after 7 minutes.
Starting just after the first election (`-DDEPOSED=1`) makes both take under a minute.

Three more mistakes were planted, and broke nothing at the sizes tried. Their rules are in the model, but it does not show that they are needed:

| rule that was taken out | largest size tried |
|---|---|
| Keep every entry up to a cold opening | 4 entries, 2 candidacies, 1 restart: 40.8 million states |
| A witness must be the newest run of its replica | 4 entries, 1 candidacy, 2 restarts: 8.8 million |
| A witness vouches for all before its admission | the third row above |

## What it does not show

The bounds are small: with five replicas there is only one candidacy, and no transfer. All replicas share one retention floor, and
none fetches the entries that it skipped. [Barriers that beats confirm](full-disk.md#barriers-without-the-log) are not in it.
Nothing ties the model to the Go code but reading both.

## Voting before the older log has been checked

A replica now [rejoins before it has read the log below its checkpoint](quick-restart.md), so it may vote with a damaged committed entry. With `-DUNCHECKED=1` a restart may damage one, and the disk then
counts as bad until that is mended. The properties hold, and so does a third: every committed entry has a good copy somewhere. That took 298,778 states, with three replicas, three entries, one candidacy and two restarts.
If the disk counts as good once its replica has rejoined, the third fails after 113,359 states. That is why `status --wait` waits for the check.

## Unsaved votes and fences

[Their own entry](fences-and-unsaved-votes.md) has the rules and the figures.
