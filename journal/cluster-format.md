# Changing the log's format on a running cluster

## The problem

The first release passed over a command that it did not know. Any new command would have made old and new replicas apply one log
differently, with nothing to show for it until their digests were compared. Nearly everything planned (yielding, deadlines, retention by
topic) changes what a log means, and a cluster cannot be stopped to change it.

## Options

Only the last was built. The others were judged on paper.

| option | against |
|---|---|
| A setting in `node.toml` | Nodes' files can disagree, which is the kind of fault that had just lost a write. |
| An operator's command that turns the format on | It keeps the way back open for as long as the operator likes. But a cluster whose operator never runs it keeps the faults that format 2 mends. |
| A command in the log that says "format 2 from here" | The release would pass over that very command. |
| One flag for each feature | Every combination is a state machine to test. |
| **The format in each entry's header, raised by the primary once nobody would be left behind** | The way back closes by itself. |

The header's version byte was the one thing that the release does check. So an old replica refuses a new entry, on the wire or on its disk,
and needs no change to do so. Peers and edges show what they understand by ALPN, which the release ignores; a new first message would have been refused.

The primary waits until all replicas, not a majority, and every connected edge have understood the new format for 5 s. A majority would
turn the other two into failures. Edges count because an old one cannot say what it has heard, on which [late commands](late-commands.md) rest.

## What it costs

- The state machine keeps both sets of rules, since a log of format 1 must give the released results. A golden log and checkpoint hold it to them.
- Until the switch a new replica must write only what the release can read, checkpoints included.
- A new consumer cannot use an old edge, and a new edge cannot read from an old replica. Hence the order: replicas, edges, clients.

## How it is tested

Pinned folders show that old data opens, but not that two builds can talk. So the test builds the release from the repository's history,
and runs its Go, Python and HTTPS clients through an upgrade, a rollback and a second upgrade: 20 restarts, in about 30 s on 32 cores. A pinned copy of the
release's source would have freed it from needing the history, at the price of a second copy of the product in the tree.

A quarter of the simulator's seeds begin in format 1 and upgrade under faults. In 4,000 seeds the format rose 635 times while faults were still being injected.

By version 0.7.0 the tests of upgrades are these:

    go test ./test -run 'Upgrade|Release'

`TestRollingUpgradeUnderLoad` builds 0.6.0 from the repository's history. Under that version's clients and today's, it upgrades a
cluster, rolls it back, upgrades it again, and requires every write once and in order. `TestReleasedDataOpensWhole` opens replica folders and outboxes that each
release wrote. `TestAReleasesFilesWorkAfterAStop` runs each release, stops it, and starts today's program on all its files.
`TestAWholeInstallationIsUpgradedAndRolledBackThroughKills` kills each node for its step, on one group and on two. A backup, a standby, the signer, a sink, a Kafka group and an MQTT session go on throughout.

## What went wrong

- The upgrade test first ran today's consumer from the start. It stopped at once, since no old edge knows its request. That is the intended error, but the order of an upgrade had not been written down.
- Format 1 has no room for tags, so edges drop them. After the switch such a gateway was told that it had no tag, and would have sent everything again. It is now told "unknown".
- A new cluster takes the format of its first primary without waiting. The simulator found that by upgrading a replica before the first entry. It is left so: start a new cluster on one version.

## Format 8, and the end of 0.6.0

0.7.0 closed format 7. [The reference](../docs/reference/formats.md#what-format-8-changes) lists the rules of format 8. The tests of upgrades now build `4935ae46`, and add a cluster that was archived, split and healed, that release's C meters, and both versions' commands at each stage. The simulator's upgrades no longer leave out tags, wills, QoS 2 or growth, which only older formats lacked.

Replicas and edges of 0.6.0 are refused by their TLS protocol, and its standbys because they name no format. Its backup stops by itself at the first entry that it cannot read. Its operators' commands, signer and `promote` could not be refused:

| option | against |
|---|---|
| Recognise them by their requests | Those that both releases have are the same, in their TLS offer, headers and fields. |
| Have today's tools name their version, and refuse the rest | That refuses 0.7.0's too, whose signer may be upgraded last. |
| Take a `promote` that never asked a needless question for 0.6.0's | It would be a guess from a side effect, and a wrong one stops a promotion in a disaster. |

So the manual says to replace them. The backup can still write its catalog and log as 0.6.0 did. No cluster asks for that any more, but the tests of taking over such a store make theirs with it.

A cluster that had stopped to go from 0.4.0 to 0.6.0, and stops again for format 8, has two jumps of its clock that are due to upgrades. The allowance for them now adds up.

## What format 7 changes

- **Sessions.** In a full table, a registration with [a few writes that nothing follows](../docs/internals/sessions.md#one-off-writes) gets no slot. Receipts and tags are kept [in order of use](../docs/internals/sessions.md#receipts) only while their table is seven eighths full.
- **Deadlines.** A group that comes straight from format 5 overlooks one jump of its clock when it judges a deadline over 7 days ahead.
- **Retention.** `--max-size` [spares](../docs/reference/reading.md#retention) the records that a gateway has yet to read.
- **Storage.** On a nearly full disk, all of a reader's commands are stored in [short frames](../docs/internals/storage.md#short-frames).
- **Links.** Nodes and the Go client offer the TLS protocol `harrowgate/7`. A gateway needs only `harrowgate/5`.
- **Fences.** A primary [fences](../docs/internals/replication.md#fences) silent replicas. Entries' headers and the meta record store that.
- **Healing.** A primary [rebuilds lost replicas on spares](../docs/manual/heal.md).
- **Backups.** A backup stores [each catalog under a new name](../docs/internals/backups.md#one-writer), and the log in [indexed blocks](../docs/internals/backups.md#volumes), so programs of 0.6.0 refuse it. An encrypted backup keeps its revocations under a [secret](../docs/reference/directory.md) that the group logs.
- **The archive.** The replicated state lists the [archived volumes](../docs/internals/archive.md).
- **Splits.** A split may move [all of group 0's gateways](../docs/manual/split.md#keep-group-0-for-commands). A salvage of any group of such a cluster is in format 7.
- **Fleet commands.** A status request or a cancellation may [name the sender](../docs/reference/fleet-commands.md#whose-command-an-id-means). Over HTTPS, only the commit number of [a line of the response](../docs/reference/http.md#positions) confirms that a command arrived.
- **MQTT.** A gateway's [ended subscription](../docs/reference/mqtt.md#what-a-subscription-holds) keeps its position while deleting it could repeat a command. A gateway may have 256, and a further filter is refused.
- **Revocations.** They also cover [certificates from earlier versions](../docs/reference/security.md#revocation), whatever their dates.
- **Kafka.** A consumer group forgets its [readers](../docs/reference/kafka.md#losses-restores-and-splits) at the switch, and its members join again.

## The rules of formats 4 to 6

Each format's changes to the one before. A log in that format is still applied by these rules.

### What format 6 changes

| subject | rule |
|---|---|
| Vouchers | A nonce whose `since` is above the log is [barred](../docs/reference/vouchers.md). |
| Receipts | A writer that was cut off [keeps its receipt](../docs/reference/guarantees.md) while others use its credential. |
| Upgrades | A group that comes straight from format 2 or 3 [keeps read records](../docs/reference/formats.md) until it is told of the register of issued credentials. |
| Restores | An unfinished restore can be given the position of a consumer's MQTT subscription that no session has, with its filter and the commit number at which it was first made. A restored MQTT session's expiry interval counts from `restore finish`, until its client connects. |
| Deadlines | One that is over 7 days ahead is refused only by a group that has counted a jump of its clock, or been salvaged, restored or confirmed on old disks. Outboxes of 0.4.0 and earlier may hold such deadlines. So a group that comes straight from formats 2 to 4 overlooks one jump, and notes that in the checkpoint section `upgrade jump`. |
| Losses | A split's new group does not count its copies of commands as records that a position has lost. A cursor's agreement to skip from format 4 has no date, and accepts no release. Nor does a position's, if lost records may lie ahead of it. |
| Releases | An entry enters only a few new topics in the ledger of released records. A deletion of up to 128 topics keeps the number of each one's last record. |
| Splits | The topics that the fleet's size explained at a split do not count against either side's smaller fleet. |
| Fleet commands | An answer tells the edge whether the request stored or cancelled anything. The review of a command's recipients stands still while a large command is being delivered. A command that its client says it has skipped is not `delivered`, with or without an expiry. An edge logs what a gateway's HTTPS read skips. A command in an HTTPS response is `delivered` only once the gateway has come back with a number from that response. A cancellation can say that it means a command whose send failed. The cancellation of an unknown id binds only what its credential may cancel, and each credential has [a share of the table](../docs/reference/fleet-commands.md). |
| MQTT at QoS 2 | A session also stores which [deliveries](../docs/reference/mqtt.md) have had their PUBREC, the packet ids that must not be used again, how far its ended subscriptions had come, and the order of the others. Its count of packet ids outlasts it, and so does the list of its credential's clients that get [tracers](../docs/reference/mqtt.md). The limit on receipts forgets no session that is connected. |
| MQTT sessions | A gateway's first 8 persistent ones give way only after 7 days without use, and it may have 8 [extra ones](../docs/reference/mqtt.md). A consumer's gives way only to a ninth, and its connected clean ones only to a 33rd session. A gateway's stays present for one connection after a salvage, whose will waits at least 5 s. A command says that such a connection, or one that has lost a right, has finished its messages and is being closed. A command keeps its entry's time from counting against consumers' sessions. |
| MQTT positions | A gateway's position for `a/#` can change from the prefix `a` to `a/` when it is opened. It can change back while the topic `a` does not exist, and a session's also if the shared one has. A topic that all of a prefix's gateways read is released, however many different filters they have. An open makes a session's position only if it knows of that name's last deletion. An ended position that prevents a repeat gives way last. |
| MQTT wills | The will of a client without an identifier is dropped when its credential connects with an equal one. A CONNECT is refused if its will is beyond the limits on topics or retained messages, and an accepted will is stored despite them. A will's delay is cut to the session's expiry when the connection ends. |
| Retained messages | Each has its time. One that is cleared or has expired stays as a marker, so that an edge sends only the newest of all groups. |
| Kafka | A consumer group knows its readers, which [pass over losses](../docs/reference/kafka.md), and records each loss. The log notes which client ids have been members. A commit of a lower offset lowers its position, or is refused. |
| Enrolments | Group 0 keeps [the factory key of each enrolled name](../docs/reference/certificates.md), in the checkpoint section `bindings`. |
| Tickets | Repeating by name an edge's revocation that was logged without its name ends the ticket keys. A ticket, like an MQTT will, says [which revocations its certificate's issuer knew](../docs/reference/security.md), if that could not check its clock. |
| Links | Edges say which groups their Kafka doors reach. A replica may compress the log that it sends an edge, and says how long a registration has waited for a slot. |

### What format 5 changes

| subject | rule | checkpoint section |
|---|---|---|
| Records | A write and its record may have headers and an expiry. A barrier's answer has the clock by which expiries are judged. | |
| Vouchers | A nonce can ask for a [voucher](../docs/reference/vouchers.md), and a close can give it up. Answers have a further part. | version 4 of the client table |
| Questions | The table of tags has every gateway that stores a record, with the date of its last and its [earlier tags](../docs/reference/questions.md). | `tags` |
| Kafka | The directory has [Kafka topics](../docs/reference/kafka.md). The log notes what Kafka clients fetch, and a consumer group's position passes only that. | `kafka` |
| Views | A view gets an id from the checksum of its first entry that uses or skips a commit number. The state keeps up to 16,384. | `views` |
| Losses | Each release and discard keeps the commit number at which it happened. Releases from before the switch count as made at the switch. A position keeps the last loss that its reader accepted. An operation that brings a view of another history is `invalid`. | |
| The clock | The log has the sum of the clock's jumps, and the margin that a write must have left until its deadline. A deadline from before the last jump, or over 7 days ahead, is refused. | `timing` |
| Limits | The limits on receipts, topics, tags, positions and holds [grow by a logged command](../docs/reference/settings.md), and beyond 16,777,216. Beats carry each replica's memory. One credential may make topics in proportion to the fleet. | `capacity` |
| Restores | Replicas no longer exchange `past.json`, or flag copies in their votes. A salvage begins a history that names its parent and the last number committed in both. It forgets sessions, receipts and MQTT packet ids, and releases nothing until it is finished. Edges learn which commands are undecided or cancelled, which lie in a salvaged log's last entries, and which prefixes have reports. A primary logs an edge's proof of old disks, and an operator's confirmation of them. | `lineage` |
| The directory | Commands decide a change, and adopt another group's facts and revocations. Groups exchange those as signed frames through the edges. One fact is the time of `retention --keep-at-least`. | `directory` |
| Tickets | Edges mix their secret into the [ticket keys](../docs/reference/datagrams.md), so revoking a replica ends only the tickets from before the switch. | |
| Fleet commands | One command stores a payload for up to 1,024 gateways, and uses a commit number for each. Others cancel it, and permit its hand-over. A gateway's position settles its fate. | `fleet` |
| Confirmations | An edge logs a gateway's advance of a position with a hash in place of its name, prefix, filter, view and the commit number at which it was made. If no position has that hash, nothing changes and the edge sends it whole. Tickets list the prefixes that a gateway follows. | |
| The audit trail | A command adds an audit record. A write under `$audit/` is forbidden. | `audit` |
| [Lineups](../docs/internals/lineups.md) | Commands plan a lineup, call it off, and fork to it. Entries that a lineup logs after its fork are not applied. A frame on links tells edges of the next lineup. | `lineups` |
| [Splits](../docs/internals/splits.md) | Commands plan a split, end its turn, settle it, and adopt another group's map. A request of a gateway that another group owns has no effect. Entries drop that gateway's state. A frame on links gives edges the map. A read says which split its reader knows of, and a command lists consumers' MQTT positions. | `splits`, `anchors` |
| Storage | A checkpoint has its large tables as [interleaved streams](../docs/internals/storage.md). A run of commits is stored in [short frames](../docs/internals/storage.md). | |
| Full disks | An advance of a position may be optional, and a full disk may answer it `deferred` without the log. | |
| MQTT | A position may have a filter, and then counts only for matching topics. An earlier one takes its filter from its name, or else releases nothing until it is next used. A position keeps whether its client is owed a notice of a gap. A session remembers its 128 highest tags, and holds 1,024 packet ids. A CONNECT takes another client's session only if that has been silent for 5 s, and never on a full disk. | `mqtt` |
| MQTT [wills](../docs/reference/mqtt.md) and [retained messages](../docs/reference/mqtt.md) | A CONNECT may bring a will and its edge's lease. A command renews that lease, and reports connections that have ended. A write with the header `mqtt-retain` is also kept in the state. A session keeps its subscriptions' identifiers, its shares of a shared subscription, and the packet ids of its deliveries at QoS 2. | `presence`, `retained`, `mqtt` |

### What format 4 changes

Logs of format 4 are applied by these rules. What they say of votes, `past.json` and restores describes what version 0.4.0 logged.

- [MQTT](../docs/reference/mqtt.md): a connection can check that it still has its session, and a gateway's persistent session has positions of its own. A session holds up to 240 packet ids, and remembers a refusal, the connection that it replaced, whether its client publishes at QoS 0, and the last 32 connections that published under No Local. A gateway's session records how far its client has acknowledged, and that outlasts a clean session. A CONNECT can defer to the earlier connection, which is then told to end. A session expires, and an edge can ask for it in order to delete its positions in the first group. When a credential has too many sessions, the longest unused is forgotten, and those with subscriptions last. A gateway may have further sessions for subscribers that are disconnected. A salvage keeps subscriptions.
- Revoking a replica of the first group replaces the ticket keys, as revoking an edge does. Replicas that both know format 4 trade their [revocations](../docs/reference/security.md) when they connect, and the starts in their `past.json`.
- The client table's snapshot has version 3, with the log time of each session's last use. A priority credential replaces its idle session by that time, so also on a full disk. It notes which sessions have priority, and a priority lease that has run out gives no ordinary credential a reserved slot.
- A named consumer that missed a discarded record is `truncated`, even if its prefix is wider than the discard's. So is a consumer of a narrower prefix that missed a record of a topic which the discard did not delete.
- A restored group records that its list of gateways with `--follow` may be incomplete, by logging that list's size as 0 and its hash as 1. It then keeps even the records that have been read, until an operator resends the list. Format 3 logs this too, without that effect. In format 5 it becomes an unfinished restore.
- A revocation that a primary commits again after a restore does not end the hold on that gateway's commands until an operator repeats the revocation. The checkpoint's section `unnamed` lists those revocations.
- A gateway's hold has the commit number at which it began, in the checkpoint's section `follows`. Its first position does not start beyond a later record that is gone.
- A vote says whether its disk is a copy, and a cold start's roster whether every whole one was, in flags that older versions ignore. The primary then logs the restore once, and MQTT sessions forget their packet ids and tell their clients that no session is present until their subscriptions are stored again.
- A salvage tells the log where earlier salvages branched off, as a primary does of earlier restores, and the checkpoint's section `skips` keeps that. A reader from one of those histories is told the last commit number that it has in common with this one.
- The first entry after a cold start says how many of the log's last numbers were not known to be committed, and the checkpoint's section `unsure` keeps that. The first entry of any other view uses up the numbers of the entries that its primary has dropped for a deadline.
- A checkpoint writes its topics' commit numbers as steps, and says so by adding 64 to its format number.
- A worker that loses a share also loses that share of its credential's other names on the same or a wider prefix.
- A [late open](../docs/reference/protocol.md) of a share can ask to be refused if any later worker has the share, and not only one that began within 2^20 ms.
- An open that brings a number of a lost history neither takes a share that was opened since the restore, nor makes a name that was deleted since.
- Opening a position that was made anew no longer moves the place at which a reader that keeps its own commit number may start.
