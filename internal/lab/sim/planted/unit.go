package main

// unitBugs gives the test for each bug that the simulator is not relied on to catch.
var unitBugs = map[bug][]string{
	{"orders: a permit from before a salvage proves a delivery", fatesHandOver, "			if s == handed {", "			if s == stageCount {"}: unitTest(
		"replica/fates", "TestTheFateOfOneRecipient"),
	{"move: data from an earlier stay keeps its uncommitted end", "internal/replica/moving/follower.go", "if err == nil && f.Leftover != nil {", "if false {"}: unitTest(
		"lab/sim", "TestMovesBackOntoOldData"),
	{"move: a copy trims nothing until it is level", "internal/replica/moving/room.go", "keep > f.trimmed {", "false {"}: unitTest(
		"lab/sim", "TestAMoveInABusyGroup"),
	{"move: a slow copy keeps its checkpoint until it is level", moveCopy, "return slow || f.isCrowded(s)", "return false"}: unitTest(
		"lab/sim", "TestAMoveEndsThoughItsLink"),
	{"move: old records come before all new ones", moveCopy, "f.copyHistory(ctx, state.Keep, lags)", "f.copyHistory(ctx, state.Keep, func(s *State) bool { return lags(s) && false })"}: unitTest(
		"lab/sim", "TestAMoveEndsThoughItsLink"),
	{"move: a copy leaves the primary for backups that have refused", "internal/replica/moving/follower.go", "!(f.failed | f.away).Has(backup)", "!f.away.Has(backup)"}: unitTest(
		"lab/sim", "TestAResizeEndsThoughOnlyThePrimary"),
	{"fork: a replica that keeps its distance is never ready", "internal/replica/moving/lag.go", ">= mostLag+l.extra:", ">= mostLag:"}: unitTest(
		"lab/sim", "TestAResizeEndsThoughItsNewReplicas"),
	{"healing: a deposed primary releases a seat that it lacks", healer, " && c.unlogged == held && c.led()", " && c.unlogged == held"}: unitTest(
		"replica/healing", "TestOnlyAPrimaryThatStillLeads"),
	{"history: a seam has the operator's date", "internal/ops/salvage/gap.go", "if !wire.Format(head.Format).Has(rule.SeamBeginsJump) {", "if true {"}: unitTest(
		"lab/sim", "TestTheClockOfASalvagesMachine"),
	{"history: a successor's clock is ahead by its survivor's age", keeperFile, " - wire.BegunJump(log.Skipped)", ""}: unitTest(
		"lab/sim", "TestTheClockOfASalvagesMachine"),
	{"history: a restore ignores the packet ids of those that it knows", "internal/ops/salvage/packetids.go", "&& other-skip < apart {", "&& other < 0 {"}: unitTest(
		"ops/salvage", "TestRestoresThatKnowOfEachOther"),
	{"history: a checkpoint forgets that a salvage asked no other group", "internal/replica/lineage/checkpoint.go", "t.summary.Unasked = true", "t.summary.Unasked = false"}: unitTest(
		"ops/salvage", "TestAnUnaskedSalvage"),
	{"history: an edge overlooks the plan that a salvage lost", "internal/edge/groups/doubts.go", "first.Planned && salvaged != 0", "first.Planned && salvaged < 0"}: unitTest(
		"edge/groups", "TestAnEdgeDoubts"),
	{"history: an edge keeps a split that a later calling off covers", "internal/ops/config/split.go", "s.Lineup.Number <= c.Through", "s.Lineup.Number == c.Through"}: unitTest(
		"ops/config", "TestAnEdgeLeavesOutTheKeptSplits"),
	{"history: an edge skips packet ids on top of its seam's", "internal/edge/mqttconn/ids.go", " && !wire.MQTTIsApart(sub.drawn)", ""}: unitTest(
		"edge/mqttconn", "TestRestoresWhoseSeamsAreApart"),
	{"history: a primary begins a second before the date of its seam", keeperFile, "k.SeamAhead() > 0", "k.SeamAhead() > time.Second"}: unitTest(
		"ops/salvage", "TestAClockThatIsThreeDaysFast"),
	{"history: a primary begins before the date of its seam", keeperFile, " || hasServed && k.SeamAhead() > 0", ""}: unitTest(
		"ops/salvage", "TestAClockThatIsThreeDaysFast"),
	{"history: a successor's first start skips its survivor's age again", "internal/ops/salvage/gap.go", "if by <= broker.LeadTolerance {", "if true {"}: unitTest(
		"lab/sim", "TestTheClockOfASalvagesMachine"),
	{"history: two restores of one copy draw the same packet ids", "internal/proto/wire/mqttoutbox.go", "+spread%MQTTLostDraws", ""}: unitTest(
		"replica/broker", "TestAfterFormat7HistoriesOfOneCopy"),
	{"move: a source keeps nothing for a copy", moveSource, "s.lend(mover, &r, &a)", "_ = s.lend"}: unitTest(
		"lab/sim", "TestAMoveEndsThoughItsGroup"),
	{"space: unreadable segments go though the others may lack them", "internal/replica/vsr/unreadable.go", "r.hasWholeLog(i) }) >= r.cfg.quorum()", "r.hasWholeLog(i) }) > 0"}: unitTest(
		"replica", "TestUnreadableSegmentsStay"),
	{"size limit: the smallest interests go first", "internal/replica/topiclog/holdings.go", "cmp.Compare(h.bySum[b].bytes, h.bySum[a].bytes)", "cmp.Compare(h.bySum[a].bytes, h.bySum[b].bytes)"}: unitTest(
		"replica", "TestTheLargestInterestsAreGivenUp"),
	{"size limit: a checkpoint forgets which interests are given up", "internal/replica/topiclog/givenup.go", "st.release.givenUp = g", "_ = g"}: unitTest(
		"replica/broker", "TestAFilterThatIsGivenUp"),
	{"size limit: one that is beyond the disk is lowered too", "internal/replica/disk.go", " && limit <= capacity.MostSizeLimit(n.config.DiskBudget)", ""}: unitTest(
		"replica", "TestASizeLimitOfThreeQuarters"),
	{"clearing: a topic's oldest record is taken for released", "internal/replica/topiclog/asked.go", "t.first <= r.Commit", "t.first < r.Commit"}: unitTest(
		"replica", "TestAFullDiskIsFreedWithoutAPass"),
	{"size limit: a pause counts towards giving up", "internal/replica/sparer.go", "min(now-s.looked, keepPause)", "now - s.looked"}: unitTest(
		"replica", "TestAPauseIsNotTaken"),
	{"size limit: giving up does not stop once the rest fits", "internal/replica/topiclog/holdings.go", "int64(left) <= room || ", ""}: unitTest(
		"replica", "TestSmallInterestsOutlast"),

	{"in place: the quick way takes a queued protection", "session/oneoff.go", "m.protection == queued || ", ""}:                                          quickWayTest,
	{"in place: the quick way leaves pieces of replies", "session/oneoff.go", "m.hasPieces() || ", ""}:                                                    quickWayTest,
	{"in place: the quick way strands no session", "session/oneoff.go", "m.replies > 0 && writerOf(last) != writer", "false && writerOf(last) != writer"}: quickWayTest,
	{"summaries: a revoked sender passes", summaries, " || v.heard < b.revocations.Newest() && b.revocations.SenderMayBeRevoked()", ""}:                   summariesTest,
	{"summaries: another group's gateway passes", summaries, "b.splits.DisownsHashed(v.name, &v.Credential) || ", ""}:                                     summariesTest,
	{"summaries: another history's since passes", summaries, " || b.lineage.Skips().Holds(v.Since)", ""}:                                                  summariesTest,
	{"summaries: a late write passes", summaries, "m.Writes[i].Deadline == 0 && ", ""}:                                                                    summariesTest,
	{"summaries: a denied write passes", summaries, " && c.Denied == 0", ""}:                                                                              summariesTest,
	{"summaries: two topics are taken for one", summaries, "(i == 0 || ", "(i >= 0 || "}:                                                                  summariesTest,
	{"tags: a reader overlooks queued notes", "internal/replica/tags/tags.go", "wire.LastTag {\n	t.settle()\n", "wire.LastTag {\n"}:                       notesTest,
	{"tags: a checkpoint lacks the last notes' digest", "internal/replica/tags/tags.go", "t.notes.lastDigest = d.Word()", "d.Word()"}:                     notesTest,
	{"agendas: a replaced entry's is used", "internal/replica/broker/agenda.go", " && a.sum == e.Sum", ""}:                                                unitTest("lab/sim", "TestSeedsThatDecodeEveryProposal"),
	{"in place: the quick way overlooks a slot", "session/oneoff.go", "m.live || ", ""}:                                                                   quickWayTest,
	{"in place: the quick way overlooks a bar", "session/oneoff.go", "|| t.mayHaveBars &&", "|| false &&"}:                                                quickWayTest,
	{"in place: the quick way takes a since that is ahead", "session/oneoff.go", "r.Since >= at ||", "r.Since > at ||"}:                                   quickWayTest,
	{"in place: the quick way takes an outdated since", "session/oneoff.go", "ID(r.Since) >= max(m.latest, m.horizon) && ", ""}:                           quickWayTest,
	{"in place: the quick way does not wait for a receipt's client", "session/oneoff.go", " || promised && t.unusedFor", " || false && t.unusedFor"}:      quickWayTest,
	{"in place: the quick way overlooks a spilled voucher", "session/oneoff.go", " || t.spilled.Len() > 0", ""}:                                           quickWayTest,
	{"in place: the quick way overlooks an empty session", "session/oneoff.go", " || m.latest != m.kept[0].id", ""}:                                       quickWayTest,

	{"archive: a switch needs only two replicas that can read the store", archiveClient, "len(failures) > len(answers)/2", "len(failures) > len(answers)/2+1"}: unitTest(
		"ops/admin", "TestASwitchOfTheArchiveNeeds"),
	{"archive: a switch that begins by dropping a volume asks no replica", archiveClient, "	if at < 0 {", "	if at != 0 {"}: unitTest(
		"ops/admin", "TestASwitchOfTheArchiveNeeds"),
	{"archive: the error at a damaged block passes its neighbours", volumeReader, "errors.Is(err, blocks.ErrMissing) && ", "errors.Unwrap(err) != nil && "}: unitTest(
		"replica/coldlog", "TestAnErrorPassesOnly"),
	{"archive: the error at a lost table passes its whole volume", coldLog, "through = table.Through", "through = max(through, table.Through)"}: unitTest(
		"replica/coldlog", "TestAnErrorPassesOnly"),
	{"archive: damage outlasts a relisting in the same store", "internal/replica/coldlog/cache.go", " || volumes[at].Span != j.volume.Span || volumes[at].Head.Name != j.volume.Head.Name", ""}: unitTest(
		"replica/coldlog", "TestDamageIsForgotten"),
	{"archive: a salvaged parent's volumes stand for its child's", "internal/backup/catalog/claims.go", " && first.History == second.History", ""}: unitTest(
		"backup/catalog", "TestAVolumeOfASalvagedParent"),
	{"archive: verify goes by names after a salvage", "internal/backup/catalog/claims.go", "has = sound.Within(c.BoundFor(group)...)", "has = sound.With()"}: unitTest(
		"backup/catalog", "TestAVolumeOfASalvagedParent"),
	{"archive: a volume is whole if its entries are there under any tag", "internal/backup/flaws.go", "xxh3.HashString(row.Name)); listed {", "xxh3.HashString(row.Name)); listed || true {"}: unitTest(
		"backup", "TestACopyThatWasMadeDuringWrites"),
	{"archive: only a chain's entries are indexed again", "internal/backup/relist.go", "if on.group == v.Group && ", "if false && "}: unitTest(
		"backup", "TestASwitchToTheArchivesOwnStore"),
	{"archive: the listing is content with any copy of the entries", "internal/backup/listing.go", "group < len(read) && found != nil", "group < len(read) && false"}: unitTest(
		"backup", "TestTheListingMisses"),

	// A second rule refuses such a reader's first read, so only the words of the refusal change. groupBugs has a form that passes both.
	{"groups: a choice among too few groups is not refused at once", edgeMerging, "case int(m.Count) != c.groupCount():", "case int(m.Count) > c.groupCount():"}: unitTest(
		"edge", "TestAConsumerMustKnowOfEveryGroup"),
	{"an edge that can open no link for reading keeps its readers", "internal/edge/reads/core.go", "c.outage.failed(now, link)", ""}: unitTest(
		"edge/reads", "TestAnEdgeThatCanOpenNoLinkForReading"),
	{"mqtt retained: records overtake it", mqttSend, "if !sub.sendRetained(group) {", "if !sub.sendRetained(group) && false {"}: unitTest(
		"edge/mqttconn", "TestRetainedMessagesComeBeforeAnyNewerRecord"),
	{"mqtt shared: on a full disk a member at a live edge is taken for gone", "internal/replica/presence/rollcall.go", "[missedCalls-1]", "[0]"}: unitTest(
		"lab/sim", "TestAMemberTakesOverFromOneWhoseEdgeDiesWhileTheDiskIsFull"),
	{"space: every gateway with a kept record gets a turn", "internal/replica/budget/ration.go", "own.hasTurn || r.turns", "true || r.turns"}: unitTest(
		"replica", "TestAFleetWithKeptRecordsLeavesAFullDiskWithinItsBudget"),
	{"mqtt QoS 2: the PUBREL does not wait for the session", mqttExactly, "(!o.Received || sub.isStored(o.revision))", "true"}: unitTest(
		"edge/mqttconn", "TestAtQoS2EachPacketWaitsForTheSessionAndThePositionForThePubComp"),
	{"orders: a checkpoint sees later stages", fatesTable, "if p.epoch != t.epoch {", "if false {"}: {
		"./internal/replica/fates", "-run", "TestASnapshotDoesNotChange",
	},
	{"archive: a hold keeps nothing", "internal/backup/catalog/claims.go", "k.claims = append(k.claims, h.Claims...)", "_ = h"}: unitTest(
		"backup", "TestKeepNeverDeletesWhatAStateNeeds"),
	{"archive: the entries above the local floor come from the store", coldLog, "local: list.Local()", "local: 1 << 62"}: unitTest(
		"replica/coldlog", "TestWhatTheLastVolumeHas"),
	{"turns: an early edge stays early", "internal/edge/uplink/cadence.go", "min(m.Early/2, mostShift)", "0 * m.Early"}:                       unitTest("replica", "TestBusyEdgesComeTogether"),
	{"turns: an edge is awaited for ever", "internal/replica/gathering.go", " && now < t.at+turnPatience", ""}:                                unitTest("replica", "TestAnEdgeThatFreezesHoldsUpOthersOnce"),
	{"turns: a writer in a hurry waits for them", "internal/replica/pace.go", "p.patience == wire.MaxPatience && t.gathering", "t.gathering"}: unitTest("replica", "TestAWriterInAHurryWaitsForNoTurn"),
	{"growth: a plan overrules the operator", "internal/replica/limits/table.go", "if g.Fixed {\n", "if false {\n"}: {
		"./internal/replica/broker", "-run", "TestALimitThatAnOperatorSetStaysUntilItIsFreed",
	},
}

const summaries = "internal/replica/broker/summary.go"

var (
	summariesTest = unitTest("replica/broker", "TestSummariesGiveTheResultOfSteps")
	notesTest     = unitTest("replica/broker", "TestNobodyCanTellThatTagsAreNotedLater")
)

var quickWayTest = unitTest("replica/answer", "TestPassGivesTheAnswersAndStateOfTheGeneralWay")
