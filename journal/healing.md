# Healing

A lost machine left its groups short until a person ran `replace`. Now a group's primary rebuilds the replica on a spare: see [the manual](../docs/manual/heal.md) and [the mechanism](../docs/internals/healing.md).
A rebuild is a [move](moving-replicas.md) without an old machine, so replication has no new rule. It relies on [fences](fences.md) for restarts meanwhile.

## Identity

A rebuild must need no authority and no signer, since those may be in the lost site.

| option | verdict |
|---|---|
| The authority signs a spare's addresses. The spare claims a seat itself, and a node believes that only if its book has the replica there. | Chosen. Books already carry moves to peers and edges. |
| The primary signs a letter | A seated primary's letter needs its own, so chains grow. And a revoked primary can still sign. |
| Sealed certificates for every seat, made in advance | Their number is spares times replicas, and a resize or split makes them useless. |
| Every host has a certificate, and every replica is a seat, as first planned | It changes every cluster, with or without spares. |

The price: a party without a book cannot check a claim. Operators' commands [gather one](bugs/stolen-spare-posed-as-a-replica.md), and a free spare has none. So a stolen spare can tie up others, as [listed](../docs/reference/security.md).

## Where we left the first plan

| the plan | what was built, and why |
|---|---|
| A host's agent runs any number of replicas | A spare is one folder, and takes one seat. It needs no supervisor, and `--count` makes several. |
| The signer turns a seat into a certificate | An operator's `renew` does, at leisure. |
| A replica is fenced first, and a whole site waits three times as long | One delay, from the last time that any replica or edge heard it. The rule for sites already limits what a lost site causes. |
| A daily cap on rebuilds | Each spare is used once, so their number is the cap. |
| The old machine returns as a spare | A person erases it. We delete no data that may be a last copy. |
| The copy uses the allowance for background work, with a cap for each site | That allowance aims at 30 ms of added delay, which is too much here. The rate follows the log's own instead, with no cap for a site. |

## Figures

Real processes on an idle machine of 32 cores, three runs each. All share its disk, and links are ideal.

| case | aim | measured |
|---|---|---|
| An idle group with a log of 2.9 GiB: from the seat until the spare is in step | 200 MB/s | 13.0, 14.4 and 13.8 s, or 218 to 242 MB/s |
| 150,000 writes/s, with two of five lost: the median second's p99 while the first is rebuilt | within 25% of 20 ms, as it was just before | 23, 20 and 23 ms |
| The worst second's p99 | | 25, 23 and 27 ms |
| That rebuild, of a log that had been written for 33 s | | 27, 25 and 30 s |

The first is `up --spares 1`, with 48,000 records of 64 KiB. The others are the drill `healing` with `--ideal-links`, for 62 s and without its consumer, so that the log is kept. Every audit passed. The p99's steps are about 12% apart.
So under full load a rebuild takes nearly as long as the log took to write. A group that keeps hours of such a log is short for hours.

## What testing found

The simulator, under `-focus healing`:

- A replica that had just returned still counted as away for one tick.
- A pause that was made while the date was far ahead outlasted the date's correction.
- A spare could turn from one dead source to the other for ever.

After those fixes, 1,913 seeds of that theme passed, and 1,260 that mixed it with the others. Stories kill the primary, the spare and others at each of eight steps. All 18 planted bugs are caught.

Real processes showed that a replica which is cut off from its peers still tells edges that it serves, and that a spare could dial itself.

An independent test, by a model, lost no record, under power cuts at each step and six site losses in turn. It found these, which are mended:

- `salvage` and `restore` made folders for the machines that had died, and no command found a group of seats while the edges were down, or an old machine answered.
- A mistyped `--site` became a site of its own, so three of five replicas could end in one.
- `move`, `replace`, `resize` and `split` gave a new replica a free spare's ports.
- A spare with a full file system kept its seat for good, or was chosen again and again.
- An offline rotation named the dead machine's certificate.

A review by a model found that a seat which is dated ahead shuts out an operator's replacement. Certificates now follow a seat that is up to a minute ahead, and the commands refuse if it is further.
We tried making no seat soon after the date had jumped ahead. The simulator's oracle rejected that in 10 of 1,581 seeds: a correction of slow clocks is such a jump too. Dating the seat without the jump might leave the old machine unrevoked.

## Limits

- A replica that is heard and does no work [is rebuilt](bugs/useless-replica-was-never-rebuilt.md), but holds up any other rebuild until it is fenced. A member that only lags, or whose disk is full, is left alone.
- A new primary forgets which spares [were stuck](bugs/useless-spare-held-up-healing.md), and begins their time again.
- The planned drills ran as process tests on loopback, with cut links injected. In the built-in drill, spares can be killed but take no other fault.

## The rules as built

### Seats and identity

A **seat** is one attempt to rebuild a replica: a fact in the directory, which only that replica's group writes. It has a date, above that of every earlier seat, move and revocation of the replica.

| stage | entry | then |
|---|---|---|
| `copying` | The fact. | The primary keeps offering the seat. The spare saves it with one rename, and refuses all others. Replicas lend their log only for a seat that the log has. |
| `seated` | The fact, the spare's fact, and the revocation of the replica's name before the seat's date. | Each replica that applies it puts the spare's addresses in its book, and passes that to peers and edges. |
| `called_off` | The fact. | The primary tells the spare, which deletes its copy. |

A primary logs one decision at a time, and a new primary decides only once it has applied the earlier views' entries. So no seat reaches both ends, and even a deposed primary's word that one is called off is true.

Primaries call each free spare every 2 s, and twice a second while a replica is away. A spare goes to a group that has claimed it for 1.5 s, if no needier one claims it. A group that loses a race calls its seat off.

A replica that is heard is judged by its beats. It does no work while it is no member or its disk has stalled, and what it has synced and applied stays the same. A spare is judged by whether its copy lacks fewer entries than ever before.

### Identity

The authority signs a spare's name and addresses, with a role that no link accepts. A seated spare adds a self-signed certificate that names the replica and the seat's date, and stands for that replica's certificate.

A replica or edge believes that claim only if its book has the replica at the spare's certified address, with that date. It never learns that from the spare. So a revoked replica that offers a spare a forged seat gains no vote.
Operators' commands and backups believe it if their `cluster.toml`, an edge or a replica that they believe has moved that replica to the spare's certified address. If only spares answer, most of the group must agree, each from a machine of its own.
Another group believes a seated primary's messages unless its directory contradicts them, since the edge that carried them has checked the seat.
