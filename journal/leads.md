# Leads, doubts and contradictions of 0.5.0

The tests and reviews of 0.5.0 left suspicions that nobody had confirmed. This page gives the outcome of each.

- **Fixed** links to the bug's file, which names its test, or names the test. Those tests were not run again for this page.
- **Run** means on the real programs, once unless it says more. **Read** means in the code or the documents. A model did both for this page, unless the row says "a tester", which was another, independent model.
- **Open** bugs are in [Known issues](../docs/known-issues.md). A **limit** is documented behaviour that was left as it is.

The testers' lists of whole areas that they had no time for are left out.

| lead | outcome |
|---|---|
| **MQTT** | |
| Clean `$share` workers get 0x8E after an edge is killed | Run: it ended `mosquitto_sub`. [Fixed](bugs/mqtt-returning-members-ended-each-other.md). |
| A consumer's ninth client takes a connected one's session | The same fix, up to 32 sessions. |
| A filter whose position gave way gets acknowledged commands again | Run: it does, after 18 other filters. [Open](bugs/mqtt-forgotten-filter-repeats-commands.md). |
| A session's position outlasts the salvage of its gateway's group | Run: it does. Writes of twice the budget still went through. [Open](bugs/mqtt-position-outlasts-a-groups-salvage.md). |
| A subscription delivers after its right is lost, while its drop waits | No bug. Run for a consumer and a gateway with unfinished messages: no record came. |
| One session's acknowledgement releases a command for a clean sibling | Limit. Run: the gateway got the command once, and the absent sibling was told `harrowgate-released`. |
| A 3.1.1 session "never expires", yet gives way | [Fixed for the first eight, and open beyond](bugs/mqtt-session-and-goodbye-can-be-forgotten.md). |
| QoS 2 is at least once on a full disk | [Fixed](bugs/mqtt-qos2-fell-to-qos1-on-a-full-disk.md). |
| An accepted will is dropped at the limit on topics | [Fixed](bugs/mqtt-accepted-will-dropped.md). |
| `mosquitto_pub -c -q 2` is acknowledged and not stored | [Open](bugs/mqtt-restarted-client-taken-for-a-repeat.md). |
| Paho doubles messages, against "exactly once" | [Open](bugs/mqtt-publish-after-pubrel.md). |
| Subscribers in 3.1.1 miss records untold, and oversized ones are skipped | [Open](bugs/mqtt-311-losses-unseen.md). |
| Inherited deliveries pass the Receive Maximum | Not tried. |
| **Commands** | |
| An HTTPS gateway passes a command whose response it lost, and is `delivered` | A tester ran it by `/v1/last`, and got `may_have_had`. [Other ways](bugs/https-position-passes-an-unread-command.md) were real. |
| `Stale` drops a live command when the wall clock steps | [Fixed](bugs/left-out-command-counted-as-delivered.md). A step during `Commander.Send` was not tried. |
| `command status --follow` ends at a slow answer | Fixed: `TestFollowingACommandOutlastsAnOutage`. |
| `command cancel` has one timeout for any number of recipients | Read: its list now gets time by its length. Not run. |
| Cancelling an unknown id blocks it for others | [Fixed](bugs/device-cancelled-anybodys-command.md). |
| `--exec` starts a cancelled command that waited behind a slow one | Limit. A tester ran it: it does, and `cancel` names that gateway, as promised. |
| A status on a full disk shows an expired command as live | Run, with the sender's writes refused and six seconds of status calls: it showed the expiry. A used-up reserve, for which the reference allows it, was not tried. |
| A retry with `expires_in` lengthens a life | A tester repeated a stored write: the first expiry stayed. A first try that never arrived was not tried. |
| A writer that reboots offline has its write taken for expired | [Fixed for deadlines](bugs/offline-write-refused-after-a-reboot.md). Expiries were not tried. |
| UDP listeners are deaf after the edges restart | [Fixed](bugs/udp-listener-deaf-after-a-rolling-restart.md), and [open](bugs/listener-misses-its-edges-power-cut.md) if all crash. |
| The manual says "5 s", "never late" and "never twice" without exceptions | The first is [fixed](bugs/promise-of-five-seconds-was-narrowed.md), and the second [open](bugs/expired-command-crosses-stalled-link.md). Ids that the cluster has forgotten were not tried. |
| `command cancel` fails in another operator's folder | No bug. Run: it says that no `--credential` was given and none can be issued. The reference does not list it for such a folder. |
| "Only that gateway is given the payload", yet consumers get it | No bug. Read: the sentence is about gateways, and its paragraph says what consumers get. |
| A confirmation counts "however late", yet only if the command ended first | Not tried. |
| The valve example's control keeps no position, and calls a discard an expiry | Read: the second is a limit, and the valve has not moved in either case. The first was not tried. |
| **Readers** | |
| A discard stops a consumer, while its metrics and `consumers` show nothing | Run. [Fixed](bugs/discard-raised-no-alert.md). |
| Shares that append to one file overlook a cut | [Fixed](bugs/shares-overlooked-a-cut-of-their-file.md). |
| HTTPS pages starve later groups | [Fixed](bugs/https-pages-starved-a-group.md). |
| Unnamed readers are `truncated` across splits, and a Python one "may have missed" | Those runs were not traced. In a tester's three runs every read was whole or told of a loss. Needless notices have [their own file](bugs/truncated-though-nothing-missed.md). |
| A holder loses its share under other names too, and none is fenced without one | [Limit](bugs/one-holder-for-two-names.md). A tester ran both. |
| A named `consume` into a pipe is both refused and described | No bug. A tester saw it refused. The page on expiry also covers unnamed readers. |
| The exactly-once example lacks `AllGroups` | No bug. Read: it gives a cursor, which the reference allows in its place. |
| Deleting a topic's only consumer keeps its records | Limit. Read: a record that nobody follows stays, so none is lost. |
| A question "adds nothing to the log", yet `--last` logs a hand-over | Limit. Read: without that entry, `cancel` could not name a gateway that has the command. |
| A tag is never `no` after a restore, and can be falsely so after a salvage by 0.4.0 | Limit. Read: the lost log may have had any tag, and 0.4.0 left no mark. |
| `consume --replica 4` blames the group of five, beside one of three | Run. [Fixed](bugs/read-from-a-replica-went-by-the-first-group.md). |
| A cursor of 0.4.0 with a leading zero is `truncated` in `consume` | Not tried. |
| **Writers** | |
| Python stores a write whose call raised `TypeError` | [Fixed](bugs/python-stored-a-write-with-a-bad-timeout.md). |
| Python calls a late write a refused topic | Read: the error now names both causes. Not run. |
| Python says that a sent write did not run when its credential is rejected | No bug. Read: a sent write ends as "may have run". The README's sentence was wrong, and is corrected. |
| A repeat with another tag is `replayed` | Limit. A tester ran it: the first tag stays. |
| A doubled `Dropped` takes back a live write | Doubled datagrams were not tried. A [related bug](bugs/repeat-brought-word-of-an-unmarked-datagram.md) is fixed. |
| Eight killed runs hold all vouchers | No bug. A tester killed nine, and the tenth stored its line. |
| Programs that share a credential get "unknown"; `stale` both does and does not mean "did not run" | A tester ran both, and saw no wrong answer. Repeats of old HTTPS writes can be unknown. |
| A write ran with no commit number, after a flipped bit in an outbox | [One cause is fixed](bugs/damaged-outbox-lost-a-reply.md). A flipped bit did not reproduce it. |
| `publish --deadline` refuses fresh lines | [Fixed](bugs/fresh-line-was-backdated-after-a-stall.md) for lines that come after a stall. Those during one were not tried. |
| A deadline is offered for writes that "must not" be late, yet they can be | [Open](bugs/write-commits-after-deadline.md). |
| A retry gets its reply "for the session's life", yet not before the window; `already_applied` is a rejection, yet means stored | No bug. Read: [the guarantees](../docs/reference/guarantees.md#p2-and-p4-together) show that each request that a client can await has its reply. |
| No active session is evicted, yet default clients yield | No bug. Read: they agree to it, and receipts give the outcomes. |
| Each write goes to disk "first", yet `PublishAsync` returns earlier | Limit. Read: `Sync` waits for the disk. |
| Only a revocation stops a client, yet a failed read of its outbox does too | Read: the first sentence is about what edges say. Not run. |
| Python writes "only" one file, yet renews its credential | Read: that sentence was out of date, and now names both. |
| Log time stands "still" or "nearly still" in an outage | Not tried. |
| **Replicas and groups** | |
| `data/` passes its budget | [Fixed for writes](bugs/reserve-passed-the-budget.md), but for 12 KiB. [Readers](bugs/full-disk-keeps-growing.md) can add to it. The samples of 300 and 2,148 KiB were not traced. |
| One gateway can fill 80% of the budget | [No bug](bugs/one-gateway-fills-most-of-the-budget.md). |
| One stopped consumer stalls all writers | Limit. Read: the other choice is to drop unread records, which `retention` offers. |
| Views keep changing under slow syncs and short timeouts | See [the HTTPS writes](bugs/https-writes-never-answered-on-slow-disks.md) and [the elections](bugs/missed-deadlines-hold-up-other-writers.md). |
| A full file system shows as "checking its log" | [Fixed](bugs/full-file-system-shown-as-checking-the-log.md). |
| One unreadable sector keeps a replica exiting | [Fixed](bugs/unreadable-sector-stopped-a-replica.md). |
| Three old disks, or a copy over a folder, go unnoticed, and undo revocations | [Open](bugs/a-backup-did-not-expose-a-rollback.md) for snapshots. The copy was not tried. |
| The README's "any two replicas" omits groups of three | Read: the sentence is about five. Three cannot have a majority without two. |
| A new replica gives advice about a restore that never happened | No bug. Read: the advice begins with "if", and the replica tries its next source. |
| A half-logged split and a resize block each other | [Fixed](bugs/half-logged-split-blocked-all-splits.md). |
| A second split forgets `--keep`, or moves a new writer of commands | [Fixed](bugs/a-split-moved-writers-of-commands.md), unless the folder reaches no primary. |
| A repeated `split` splits again | [Fixed](bugs/a-repeated-split-split-again.md). |
| Two folders give two edges one number | [Fixed](bugs/two-edges-get-one-name.md). |
| Other groups' gateways are "not delayed", yet get no commands without group 0 | Limit. Read: commands are stored in group 0, and the next sentence says that they wait. |
| A called-off split's replicas exit with 1 | Not tried. |
| During an upgrade, `status` says that limits differ, names too few replicas, or gives format 1 | Not tried. |
| `gateways --silent` lists one that 0.2.0 or 0.3.0 revoked | Not tried. |
| Clients upgrade "last" or "whenever you like" | No bug. Read: "last" is in the steps of earlier releases. A rollback with `listen.kafka` was not tried. |
| **Kafka and the sink** | |
| A confluent-kafka group lacked one record | No bug. A tester saw that only when SIGINT stopped the client between its poll and its output, and never with SIGKILL. |
| kafka-go logged OFFSET_OUT_OF_RANGE without a loss | A tester saw it once, under full disks and power cuts, and it missed no record. Not tried again. |
| A rewind holds no records | [Fixed](bugs/lower-kafka-commit-held-no-records.md). |
| The default `latest` skips records | [Fixed](bugs/discard-made-kafka-groups-skip-other-records.md). |
| One group's fetch lets another of the credential commit past unread records | Not tried. |
| A franz-go group did not commit in a new group for 40 s | Not tried. `TestStockKafkaGroupsFindTheNewPartitionsOfASplit` covers a [related bug](bugs/split-ended-kafka-clients.md). |
| aiokafka 0.10 cannot join a group | [Fixed](bugs/aiokafka-could-not-join-a-group.md). |
| `statement_timeout` stops the sink for good | [Fixed](bugs/server-timeouts-stopped-the-sink.md). |
| A renamed table starts again with no notice of a gap | Not tried. [Doubles after a rename](bugs/two-sinks-doubled-rows-after-a-rename.md) are fixed. |
| **Backups and restores** | |
| A first backup of two groups can restore no time | Run: it now gives a stretch of time. |
| An old writer, or a late request, sets the catalog back | [Fixed](bugs/late-request-set-the-catalog-back.md). |
| `--follow` ends if the store is down at its start; a cut listing or a slow link ends a restore | [Fixed](bugs/slow-or-stalled-store-stopped-a-backup.md). 503 SlowDown was not tried. |
| Going on from the spare catalog reuses a chain's number; any HTTP status counts as "promoted" | Their author reports both changed from reading, with no test. Not run. |
| A promotion takes the older folder, and forgets the standby's credentials | [Fixed](bugs/promotion-used-an-older-folder.md). |
| A silent store blocks a promotion | [Fixed](bugs/hung-store-blocked-a-promotion.md). |
| A gap, or ten resizes, ends a standby | Limit. A tester ran ten that were called off: it ends, and says so. |
| A killed salvage cannot be run again | [Fixed](bugs/a-killed-salvage-left-an-unrecorded-cluster.md). |
| A restore takes over a rehearsal's names | Fixed: `TestASalvageHasTheNamesOfEveryHistoryAndNothingOfARehearsal`. |
| A cancelled command is called released, and an undecided one's error names no restore | [Fixed](bugs/cancelled-command-blamed-on-retention.md). Read: the second error now names it. |
| A name that is newer than a restore vanishes | [Open](bugs/a-restore-was-finished-without-newer-names.md). |
| A sleeping gateway's first write after a failover is unknown | [Open](bugs/writes-around-a-salvage-end-as-unknown.md). |
| Stock clients go on writing to a replaced cluster | [Open](bugs/a-replaced-cluster-ran-on-until-a-client-told-it.md) until the successor reaches it. |
| In a rehearsal both clusters take writes, yet `salvage` refuses beside a primary | No bug. Read: the old one can return later. `TestARehearsalStopsNoParentAndMovesNoClient` covers it. |
| A damaged `revoked.bin` loses revocations in a salvage | A tester ran it: it does, as documented, and at `78454474` it did not say so. |
| A backup still has discarded records | Limit. A tester ran it. |
| After a salvage, positions are both accepted and refused | No bug. Read: cursors are accepted, and bare numbers among uncertain entries refused. |
| A restored group runs on certificates that it had replaced | Not tried. |
| `credential revoke` and `promote` do not wait for other commands | The first [only appends](bugs/commands-undid-each-other.md). The second was not tried. |
| **Certificates and the audit trail** | |
| `retire` overlooks a device that has enrolled and not connected | No bug. Run: it refuses, and names the device. |
| `retire` shuts devices out without `seen.db`, or with an old one | [Fixed](bugs/retire-shut-out-live-clients.md), and [open](bugs/retire-after-a-failover-overlooked-renewals.md) if all of `authority/` is put back. |
| A thief enrols again once the replacement's credential has ended | Fixed: `TestARevokedEnrolmentIsNotRenewedOnceItsReplacementHasEnded`. |
| A lifetime stays cut short | [Fixed](bugs/lifetime-stayed-cut-short.md). |
| A client "needs no right clock", yet a fast one refuses edges | [Fixed](bugs/fast-gateway-refuses-the-edge.md) while the signer or three replicas run. |
| A certificate from a fast clock escapes revocation | [Fixed](bugs/fast-certificate-escapes-revocation.md), except for those of 0.5.0. |
| A returning group serves a revoked name | [Fixed](bugs/returning-group-served-a-revoked-name.md), unless the edge was down too. |
| `authority` changes nodes with no audit record | [Fixed](bugs/some-changes-leave-no-audit-record.md). |
| An admin reads "every record", yet not the audit trail | Run: it gets 403, so the stricter statement holds. The page on security now agrees. |
| 15,000 changes push out unread audit records | Limit. Read: the reader is told. |
| A device may enrol again "until you revoke", yet not once its name is reissued | Not tried. |
| **Seen once, in long or large runs** | |
| A full file system copies log that frees nothing | [Fixed](bugs/full-file-system-copied-an-unread-log.md). |
| A new rule for checkpoints refused commits on full disks | No bug, by an earlier trace: there a new checkpoint itself frees space, so the old rule is right. |
| A capped primary did not give way | Not reproduced in 40 earlier runs of `TestSlowPrimaryGivesWay`. |
| Gateways of 0.2.0 waited after an upgrade | [Not reproduced](bugs/old-gateways-waited-after-an-upgrade.md) in nine upgrades. |
| Replicas' memory grew in a soak | It also grew in an earlier soak of an hour. Not tried here. |
| A new replica logged nothing; readers starved in an overload; [two seeds](bugs/untraced-seeds.md) waited for slots; commands took 5.1 s through a site's loss; two broadcasts passed 60 s; a fault cost 1.66 s with short certificates; two tests fail at long stalls | Not tried. |
