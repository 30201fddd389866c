# What exit 0 may mean

Several commands reported success for harm, or for nothing. Each case below was reproduced on running processes at
`0f406fd`. Two rules came out of them: exit 0 means that the thing was done or checked, and leaving something out never
destroys data or widens a right. Figures are single runs on a shared 32-core machine.

## Resuming a publish

`--resume` skipped whatever the outbox had taken. Taken is not stored, and the tag did not cover the topic or even the
line ends: `1, 23` resumed as `12, 3`. The tag now covers both. Failures need a record that outlives the write:

| option | verdict |
|---|---|
| Keep failed writes in the outbox | They would be sent again, and an unknown one could run twice. |
| Record successes, and doubt the rest | Every crash would leave lines in doubt, which is what `--resume` is for avoiding. |
| Add to the outbox's state | Atomic, but a Go program could no longer open that outbox. |
| **A file beside the outbox** | The client reports a write before the outbox forgets it, and the file is synced between the two. A crash leaves too many lines in it, never too few. It costs nothing until a line fails. |

A tag from `0f406fd` is still accepted, with a notice, because refusing it would strand every import that spans the upgrade.

Pipes had four more faults. The decoder of byte order marks held back a first line under three bytes, so `1` never left
an open pipe. A failed read published the half line before it. Refused lines were dropped in silence for as long as the pipe
stayed open. A revoked publisher said "still trying" for ever. A producer that dies in mid-line cannot be told from
`printf x`, so that line is still published.

`--timeout` bounds a stall only when it is given. A default of 10 s would turn a long failover into lines of unknown
outcome, for pipelines that used to ride it out.

## Rotation

| option | verdict |
|---|---|
| Always require `--topics` | Safe, but it breaks the first command that everybody runs. |
| Read the file that `--out` replaces | A rotation usually writes to a new file, and a list always does. Kept as extra evidence. |
| Keep rights in the log | Issuing would need a running cluster. |
| **A register beside the authority's key** | It is backed up with the key, and salvage copies it. |

Finding one name among 60,000 entries and issuing it took 13 ms. A folder made before the register is the hard case, since
every existing fleet is in one. There the cluster is asked whether the name has had a session or owns a position. That misses
a gateway that never connected and a consumer without a position. Refusing all new names instead would have stopped every
provisioning script at the upgrade.

Revocation goes by name and time. Adding a role to it would be a new command that edges and replicas must both judge. Instead
`--keep` picks a time that ends the predecessors and spares the other role, and refuses when there is none.

An unknown name is revoked first and reported afterwards. Checking first would let one typing error hold up a list of stolen
devices. Revoking 30,000 unknown names and checking each with the cluster took 1.3 s; `--keep` on a folder of 30,000 took 0.6 s.

The files of a list are now synced, since the next step of a rotation revokes their predecessors. 30,000 took 5.4 s
with 64 writers and 7.1 s with 16, against 3.2 s unsynced.

## Waiting

The first idea was to read more fields: whole, the age of the running write, the edges. That misses hung disks on an idle
cluster, which writes nothing. So `status --wait` commits an empty change, and every replica must sync and apply it within a
second. One that lags steadily fails every such probe, and no threshold in commit numbers is needed.

The alert for lag compares a replica with where the cluster was 15 s earlier. Comparing replicas with each other measures the
time between their scrapes. The rules have tests for `promtool`, with a healthy cluster scraped unevenly among them.

## Settings changed on the hosts

`replace` built folders from `cluster.toml`, which never hears of an edit on a host. Putting the budget in the log was
rejected: disks differ, and a full cluster must be mendable from a file. Nodes now report their settings, and `replace` merges
three ways, so an edit not yet deployed survives too. The same search found that `salvage` reset the budget, and that
`replace --host` put a stolen ticket key back into the edges' files.

## Smaller cases

- An empty flag chose the default. `--keep "$NEW"` with the variable unset revoked every certificate, and `--credential ""`
  had the authority issue one for every topic. Empty values are refused in one place, for all commands.
- `--max-age 500us` rounded to no limit. `consume --limit 0` read everything and moved the position.
- A named position moved before the file that held its records was synced. What a pipe's reader has done cannot be known,
  so `consume --name N | head` still passes records that `head` dropped.
- `+` in a query is a space to form encoders and a plus to people with curl. Either guess stores some topic wrongly, so it is refused.
  Refusing every one was a mistake: the promise check, an ordinary form-encoding client, broke three rules with it. An encoder gives
  itself away by escaping slashes, so in such a value `+` is still a space.

## Files as people save them

180 re-savings of name lists, `node.toml`, `cluster.toml`, a scenario and `publish` input were tried. The only silent difference was trailing spaces
in `publish` input, which are part of a record. Errors in TOML files named Go types, or `Â` for a no-break space; a
node's and the cluster's files now name the key or the character. Following up a missing key showed that leaving out `receipts` meant none at all,
and that a device named `gateway` in a bare list made the names above it pass for titles.
