package main

// A bug is one replacement in one source file.
type bug struct{ name, file, right, wrong string }

var bugs = append(clockBugs, []bug{
	{
		"a scarce slot goes round by turns, whoever has waited", "internal/replica/rota.go",
		"	if slots < count {", "	if false {",
	},
	{
		"a cold start skips no commit numbers", "internal/replica/vsr/primary.go",
		"if r.cfg.ColdSkip != nil {", "if false {",
	},
	{
		"a since from a lost history is accepted", "internal/replica/broker/skips.go",
		"		number = s.Since\n", "		number = 0\n",
	},
	{
		"an edge takes a restored primary for a deposed one", "internal/edge/uplink/history.go",
		"	case !behind:", "	case !behind || true:",
	},
	{
		"a backup acknowledges before it syncs", "internal/replica/vsr/backup.go",
		"return min(r.backup.match, r.writer.synced)", "return r.backup.match",
	},
	{
		"the primary counts itself before it syncs", "internal/replica/vsr/primary.go",
		"acked[r.cfg.Index] = r.writer.synced", "acked[r.cfg.Index] = r.log.head().Op",
	},
	{
		"a replica votes from an old disk", "internal/replica/vsr/replica.go",
		"	r.loadCheckpoint(found.Checkpoint)\n",
		"	r.loadCheckpoint(found.Checkpoint)\n" +
			"	if found.Head.Op > 0 {\n		r.boot, r.since = uint64(cfg.Index+1), found.Head.Stamp()\n" +
			"	} else {\n		r.boot = uint64(cfg.Index + 1)\n	}\n",
	},
	{
		"three empty disks start a cluster", "internal/replica/vsr/replica.go",
		"r.meta.Whole = r.meta.Whole && !found.Damaged", "r.meta.Whole = true",
	},
	{
		"a candidate ignores a newer log", "internal/replica/vsr/election.go",
		"case r.log.head().Stamp().Before(v.Head):", "case false:",
	},
	{
		"a superseded run's vote counts", "internal/replica/vsr/election.go",
		"case !e.invite.Cold && newest[i].Boot != v.Boot:", "case false:",
	},
	{
		"a replica follows a deposed primary", "internal/replica/vsr/backup.go",
		"if m.View < r.meta.View || r.cfg.Index ==", "if r.cfg.Index ==",
	},
	{
		"a backup takes an entry that does not link", "internal/replica/vsr/backup.go",
		"if e.Op > head+1 || r.log.header(e.Op-1).Sum != e.Parent {", "if e.Op > head+1 {",
	},
	{
		"the records before a fetched checkpoint are never fetched", "internal/replica/vsr/repair.go",
		"return r.disk.Hole(from, through)", "return r.disk.Hole(max(from, r.saver.current+1), max(through, r.saver.current+1)-1)",
	},
	{
		"an entry is applied while the disk holds another at its op", "internal/replica/vsr/writer.go",
		"return min(r.commit, w.synced)", "return r.commit",
	},
	{
		"a view commits before its opening entry", "internal/replica/vsr/primary.go",
		"op <= r.commit || op < r.primary.opening", "op <= r.commit",
	},
	{
		"a replica votes before it saves the view", "internal/replica/vsr/election.go",
		"e.invite == nil || !r.viewSaved() && !r.votesUnsaved()", "e.invite == nil",
	},
	{
		"a replica votes before it rejoins", "internal/replica/vsr/election.go",
		// Both the invitation and the vote check membership, unless the start is cold.
		" || !m.Cold && !r.member() {\n		return\n	}\n",
		" {\n		return\n	}\n	m = &Invite{View: m.View, Cold: true, Boots: m.Boots}\n",
	},
	{
		"a replica that must rejoin sends a vote that it owed", "internal/replica/vsr/election.go",
		"if !e.invite.Cold && !r.member() {", "if false {",
	},
	{
		"a replica takes the cluster's size from its configuration", "internal/replica/vsr/size.go",
		"if size == 0 || size == r.cfg.Replicas {", "if true {",
	},
	{
		"a late entry is never asked for", "internal/replica/vsr/catchup.go",
		"if waited >= patience {", "if waited >= patience+time.Second {",
	},
	{
		"a backup that is far behind is sent new entries", "internal/replica/vsr/spread.go",
		" || peer.Far && peer.View == r.meta.View:", " || peer.Far && false:",
	},
	{
		"a copy is not checked against the primary's entry", "internal/replica/vsr/outline.go",
		"if !proved || proof != m.Proof || err != nil {",
		"if e.Header, err = DecodeHeader(whole); err == nil {\ne.Bytes, proof = whole, m.Proof\n}\nif !proved || proof != m.Proof || err != nil {",
	},
	{
		"a backup that waits for a copy never fetches its entry", "internal/replica/vsr/catchup.go",
		"if waited >= patience {", "if len(b.outlines) > 0 {\nreturn gap.from\n} else if waited >= patience {",
	},
	{
		"a backup acknowledges an outline that it has yet to fill", "internal/replica/vsr/outline.go",
		"b.head = max(b.head, m.Op)", "b.head = max(b.head, m.Op)\nr.host.Send(r.cfg.primaryOf(m.View), &Ack{View: m.View, Boot: r.boot, Op: m.Op})",
	},
	{
		"an edge goes on sending copies that do not arrive", "internal/edge/uplink/copies.go",
		"return c.wanted && !c.late && !c.overdue(now) &&", "return c.wanted &&",
	},
	{
		"catching up uses one peer", "internal/replica/vsr/window.go",
		"w.wide = w.wide || r.now-p.sent > r.cfg.Heartbeat", "w.wide = false",
	},
	{
		"a backup that is seconds behind fetches what is also sent to it", "internal/replica/vsr/catchup.go",
		"float64(r.cfg.PipelineBytes), late)", "float64(r.cfg.PipelineBytes), 0*late)",
	},
	{
		"health: a slow primary stays", "internal/replica/health/showing.go",
		"queuedAfter = 100 * time.Millisecond", "queuedAfter = time.Hour",
	},
	{
		"copies: a backup asks for none that is late", "internal/replica/vsr/latecopies.go",
		"askOneIn*mostAsked {", "0 {",
	},
	{
		"health: trials that gain nothing go on", "internal/replica/health/trial.go",
		"mostDoublings = 8", "mostDoublings = 0",
	},
	{
		"health: a backup's figures add to the number of trials", "internal/replica/health/trial.go",
		">= 2*(m.backOff()-hurry)", ">= 0",
	},
	{
		"health: the promise of an untried backup never fades", "internal/replica/health/showing.go",
		"s.promise.add(0, m.elapsed, promiseMemory)", "if m.calm() || s.recordedAt > h.calmAt {\ns.promise.add(0, m.elapsed, promiseMemory)\n}",
	},
	{
		"health: one dip is a new trouble", "internal/replica/health/trial.go",
		"promiseMemory && m.steadyRate() <", "promiseMemory && m.own.rate <",
	},
	{
		"health: a back-off outlives its cause", "internal/replica/health/showing.go",
		"calmAfter = 2 * time.Second", "calmAfter = time.Hour",
	},
	{
		"health: a primary is tried while the quorum waits for its disks", "internal/replica/health/trial.go",
		" && m.shortOf() != OfDisk", "",
	},
	{
		"health: a handover has no bound", "internal/replica/vsr/handover.go",
		") && r.othersCanElect():", ") && false:",
	},
	{
		"health: backups that a slow link makes lag are not tried", "internal/replica/health/trial.go",
		" || p.Degraded && p.keepsUp && p.Lag < slowly", "",
	},
	{
		"health: elections ignore it", "internal/replica/vsr/election.go",
		"r.health.Place(a)-r.health.Place(b), ", "",
	},
	{
		"health: a replica that lags counts towards the margin", "internal/replica/health/verdict.go",
		"case v.behind:", "case false:",
	},
	{
		"health: background work does not yield", "internal/replica/health/background.go",
		"backgroundWait = 30 * time.Millisecond", "backgroundWait = time.Minute",
	},
	{
		"health: laggards return together", "internal/replica/health/background.go",
		"first >= 0 && first != m.self {", "first >= len(m.replicas) {",
	},
	{
		"health: laggards yield for ever to a slow quorum", "internal/replica/health/background.go",
		"m.nearestLaggard() == m.self", "m.nearestLaggard() >= len(m.replicas)",
	},
	{
		"health: replay stops short of what memory holds", "internal/replica/vsr/apply.go",
		"through := min(r.applicable(), r.writer.synced)", "through := r.log.base.Op",
	},
	{
		"the format is raised before every replica understands it", "internal/replica/format.go",
		"len(replicas)+edgeLinks == 0 &&", "len(replicas)+edgeLinks <= 1 &&",
	},
	{
		"a group with an old replica says that it is ready for the new format", "internal/replica/format.go",
		"g.log.Format >= g.newest || !g.isReady() {", "g.log.Format >= g.newest {",
	},
	{
		"a group that was split raises its format without its child", "internal/replica/format.go",
		"g.log.splits.Map.Version() > 0", "g.log.splits.Map.Version() < 0",
	},
	{
		"the format is raised while a resize or split is planned", "internal/replica/format.go",
		" && g.log.lineups.Next.Number == 0", "",
	},
	{
		"a write that its edge took before a revocation runs after it", "internal/replica/revocations/revocations.go",
		"return cmd.Heard < t.newest && t.entry.Format.Has(rule.LateCommandChecks) && t.latest[cmd.Key].commit > cmd.Heard", "return cmd.Heard == 0 && t.entry.Format.Has(rule.LateCommandChecks) && t.latest[cmd.Key].commit > cmd.Heard",
	},
	{
		"a late copy of a delete takes a position that was made anew", "internal/gateway/consumer/position.go",
		"		op.Commit = askWhenMade\n", "",
	},
	{
		"an age limit releases younger records", "internal/replica/topiclog/release.go",
		"raise(&aged, list, sort.Search(len(list), func(i int) bool { return st.entry.Time-list[i].time < limits.MaxAge }))", "raise(&aged, list, sort.Search(len(list), func(i int) bool { return st.entry.Time-list[i].time < limits.MaxAge/2 }))",
	},
	{
		"a size limit takes a gateway's unread record that would fit among the kept", "internal/replica/topiclog/spared.go",
		"if r.cut.commit < first || r.cut.commit == r.cutForAll() {", "if r.cut.commit < first || r.cut.commit >= r.cutForAll() {",
	},
	{
		"a deadline does not count a gateway's suspend", "internal/base/steady/steady.go",
		"return running - c.began + c.slept, wall", "return running - c.began, wall",
	},
	{
		"a deadline stored offline trusts the gateway's wall clock", "internal/gateway/timetable.go",
		".skew[clock] = marked(t.passed[clock]-t.start.Wall, true)", ".skew[clock] = 0",
	},
	{
		"a deadline's uptime is taken for another boot's", "internal/gateway/timetable.go",
		" && r.boot == idOf(t.start.Boot) }", " }",
	},
	{
		"an edge does not carry the clock for deadlines through a power cut", "internal/edge/uplink/clock.go",
		"if !u.cluster.clock.isVouchedFor() {", "if true {",
	},
	{
		"an edge's count of the clock falls with a reading that has waited", "internal/edge/uplink/clock.go",
		"min(behind, gap/driftShare)", "max(behind, 0*gap)",
	},
	{
		"a laggard gives up its last entries for a short cut", "internal/replica/vsr/catchup.go",
		"r.member() && !r.holdsUnproved()", "r.member()",
	},
	{
		"a laggard gives up retained entries because earlier ones are released", "internal/replica/vsr/catchup.go",
		" && r.log.head().Op < p.Keep:", ":",
	},
	{
		"a held write is answered only on its first datagram", "internal/edge/core.go",
		"		cred.redirect(conn, r, asker)\n", "",
	},
	{
		"an edge passes on its first reading of the clock", "internal/edge/uplink/clock.go",
		" && c.readAt-c.confirmedAt >= vouchAfter", "",
	},
	{
		"a waiting registration is answered only on its first datagram", "internal/edge/admission.go",
		"		latest.asker = asker\n", "",
	},
	{
		"one stalled batch lengthens every later wait", "internal/edge/uplink/answers.go",
		"min(now-b.sent, longestTrip)", "now - b.sent",
	},
	{
		"the keeper and a reader wait for each other on a full disk", "internal/replica/disk.go",
		"n.makeWayFor(a.Behind)", "_ = a.Behind",
	},
	{
		"a wrong date is never put right", "internal/replica/dates/dates.go",
		"if (lead - c.Lead()).Abs() <= LeadTolerance {", "if lead-c.Lead() >= -LeadTolerance {",
	},
	{
		"a deadline begins again when its write is first sent", "internal/gateway/deadline.go",
		"(c.clock.originAt(now) + due)", "(c.clock.originAt(now) + max(due, now+time.Second))",
	},
	{
		"the last tag is that of a credential's first record", "internal/replica/tags/tags.go",
		"if n.tag != 0 || w.tag == 0 {", "if w.tag == 0 {",
	},
	{
		"the last tag is that of a refused write", "internal/replica/broker/submit.go",
		"		return refusal, true\n", "		b.tags.NoteWrite(sessions{b}, &w.Command.Key, write.Tag, at, false)\n		return refusal, true\n",
	},
	{
		"a checkpoint is replaced while a peer fetches it", "internal/replica/vsr/checkpoint.go",
		" && r.now >= s.olderLent:", ":",
	},
	{
		"a checkpoint is kept for a peer only once it asks for more of it", "internal/replica/vsr/checkpoint.go",
		"s.olderLent, s.currentLent = s.currentLent, 0", "s.currentLent = 0",
	},
	{
		"a cold start goes ahead on a quorum", "internal/replica/vsr/election.go",
		"need = r.cfg.Replicas - e.invite.leftOut(r.cfg.Replicas).Len()", "need = r.cfg.quorum()",
	},
	{
		"a primary mends no hole above its commit point", "internal/replica/vsr/repair.go",
		"return max(commit, r.backup.match)", "return commit",
	},
	{
		"a cold start goes without absent replicas unasked", "internal/replica/vsr/without.go",
		"if r.leave[r.cfg.Index] == 0 {", "if false {",
	},
	{
		"a superseded run's acknowledgement counts", "internal/replica/vsr/primary.go",
		" && boot == p.roster[from].Boot {", " {",
	},
	{
		"a deposed primary serves its own entries", "internal/replica/vsr/serve.go",
		"min(through, r.commit, r.writer.synced)", "min(through, r.writer.synced)",
	},
	{
		"a later view's checkpoint is installed", "internal/replica/vsr/transfer.go",
		" || m.View > r.meta.View:", ":",
	},
	{
		"an outage counts as log time", "internal/replica/vsr/primary.go",
		"const maxTimeLead = time.Second", "const maxTimeLead = 24 * time.Hour",
	},
	{
		"an unknown session is treated as new", "session/request.go",
		"		t.counts.Rejected++\n		t.fold(uint64(Ended), uint64(at))\n",
		"		if t.slots.Find(&r.Credential) == 0 && t.slots.Len() < t.limits.Slots {\n" +
			"			t.open(&Registration{Credential: r.Credential, Window: 1}, false)\n" +
			"			s := t.slots.At(t.slots.Find(&r.Credential))\n" +
			"			s.id, s.watermark = r.Session, r.Number-1\n" +
			"		}\n",
	},
	{
		"the watermark moves over a gap", "session/request.go",
		"	if r.Number == s.watermark+1 {\n", "	if r.Number > s.watermark {\n		s.watermark = r.Number - 1\n",
	},
	{
		"an active session is evicted", "session/register.go",
		"if oldest != 0 && t.lapsed(oldest) {", "if oldest != 0 {",
	},
	{
		"eviction goes by the local clock", "session/lease.go",
		"return t.idle(t.slots.At(r)) >= t.limits.Lease }",
		"return t.idle(t.slots.At(r)) >= t.limits.Lease+time.Duration(time.Now().UnixNano()%1000)*time.Millisecond }",
	},
	{
		"eviction goes by map order", "session/register.go",
		"	oldest := t.slots.Oldest()\n",
		"	oldest, lapsed := t.slots.Oldest(), map[flat.Ref]bool{}\n" +
			"	for s := oldest; s != 0 && t.lapsed(s); s = t.slots.Newer(s) {\n		lapsed[s] = true\n	}\n" +
			"	for oldest = range lapsed {\n		break\n	}\n",
	},
	{
		"a late registration revives a closed session", "session/register.go",
		"since < max(m.latest, m.horizon) ||", "",
	},
	{
		"a dropped receipt reads as proof that nothing ran", "session/receipt.go",
		"Receipt{Known: id > m.horizon}", "Receipt{Known: true}",
	},
	{
		"a session without a slot leaves no receipt", "session/yield.go",
		"t.remember(&p.credential, &p.slot, displaced)", "p.ring = 0",
	},
	{
		"a registration that yields waits for a slot", "session/yield.go",
		"		return decidePassing(r), o\n", "		return t.decideLease(r, o)\n",
	},
	{
		"a registration that asked for a lease yields", "session/register.go",
		"if r.Tenure != Lease && t.upgraded", "if t.upgraded",
	},
	{
		"a yielded session's receipt does not hold off its credential", "session/register.go",
		"		idle = t.unusedFor(r.Priority, m.lastUse, m.usedAt)\n", "",
	},
	{
		"a protected receipt is forgotten", "session/protect.go",
		"if r == 0 || t.clock-t.history.At(r).lastUse < t.limits.Lease {", "if r == 0 {",
	},
	{
		"a receipt keeps only its last reply", "session/replies.go",
		"uint8(s.replies()), outcome{", "1, outcome{",
	},
	{
		"asking again does not renew a receipt's protection", "session/register.go",
		"		t.askedAfter(&r.Credential, a.Receipt.Session)\n", "",
	},
	{
		"the reserve is kept from priority credentials too", "session/register.go",
		"if t.upgraded && !r.Priority {", "if t.upgraded {",
	},
	{
		"the client takes a kept reply for the wrong request", "internal/gateway/receipt.go",
		"kept := a.Done + 1 + wire.RequestNum(i) - m.First", "kept := wire.RequestNum(i)",
	},
	{
		"two successors skip the same commit numbers", "internal/replica/history.go",
		"+random()%(3*blindSkipMillis)", "",
	},
	{
		"a successor keeps the survivor's receipts", "internal/replica/broker/control.go",
		"		b.table.Disown(at)\n", "",
	},
	{
		"replies are left out of the checkpoint", "session/snapshot.go",
		"e.Uint(uint64(h.commit))\n		e.Uint(h.value)", "e.Uint(0)\n		e.Uint(0)",
	},
	{
		"a replica's own word says that a reader has caught up", "internal/edge/reads/proof.go",
		"r.After >= c.endOfLog(r) && c.proved(r)", "r.After >= c.endOfLog(r)",
	},
	{
		"a barrier's proof never ages", "internal/edge/reads/proof.go",
		"return counts && age <= MaxStale", "return counts",
	},
	{
		"a new connection relies on an earlier barrier", "internal/edge/reads/core.go",
		"client.barrier = c.proof.asked + 1", "client.barrier = max(1, c.proof.number)",
	},
	{
		"a reader has caught up short of the barrier", "internal/edge/reads/proof.go",
		"max(r.head, r.AtLeast, c.proof.commit)", "max(r.head, r.AtLeast)",
	},
	{
		"the rest of a stretch is passed over", "internal/edge/reads/scan.go",
		"len(r.pieces) > 0 && r.After < last.until {", "false {",
	},
	{
		"a consumer passes over a lost answer", "internal/gateway/consumer/reading.go",
		"if m.ID != l.expected {", "if m.ID>>32 != l.expected>>32 {",
	},
	{
		"a merge of the index loses a part's entries", "internal/replica/logindex/merge.go",
		"appendOps(ops, c.run.from, c.ops,", "appendOps(ops[:0], c.run.from, c.ops,",
	},
	{
		"unread: the floor passes the entry that keeps records", "internal/replica/topiclog/kept.go",
		"return min(k.through, k.oldest-1)", "return k.through",
	},
	{
		"unread: the floor passes records before they are kept", "internal/replica/topiclog/release.go",
		"r.kept.through = max(r.kept.through, min(s.done.through, r.bound.commit))", "r.kept.through = max(r.kept.through, r.bound.commit)",
	},
	{
		"unread: a record that no consumer covers counts as read", "internal/replica/topiclog/release.go",
		"var read wire.Commit\n", "read := st.entry.Commit\n",
	},
	{
		"unread: the fastest consumer of a topic releases it", "internal/replica/topiclog/consumers.go",
		"if first != 0 && c.behind(first, slowest) {", "if first != 0 && (slowest == 0 || !c.behind(first, slowest)) {",
	},
	{
		"unread: a checkpoint forgets the kept records", "internal/replica/topiclog/kept.go",
		"k.set(parcels)\n}", "k.set(parcels[:0])\n}",
	},
	{
		"unread: a parcel goes with its first record", "internal/replica/topiclog/kept.go",
		"if i := k.search(commit - 1); i > 0 {", "if i := min(len(k.parcels), k.search(commit-1)+1); i > 0 {",
	},
	{
		"unread: the record that does not fit a parcel is left behind", "internal/replica/logread/kept.go",
		"s.Through, s.Examined = record.Commit-1,", "s.Through, s.Examined = record.Commit,",
	},
	{
		"unread: a new copy of several parcels lacks the last", "internal/replica/logread/kept.go",
		"\tfor i := range parcels {\n\t\trecords, err", "\tfor i := range max(1, len(parcels)-1) {\n\t\trecords, err",
	},
	{
		"unread: an auditor releases what a gateway was issued to follow", "internal/replica/topiclog/release.go",
		"if ref := st.consumers.slowestOn(topic); ref != 0 && !unsure && st.follows.holding(topic, st.entry.Format) == nil {", "if ref := st.consumers.slowestOn(topic); ref != 0 && !unsure {",
	},
	{
		"unread: a checkpoint forgets what gateways follow", "internal/replica/topiclog/follows.go",
		"kinds[ref] = waits", "kinds[ref] = covered",
	},
	{
		"unread: a gateway that deletes its position is no longer waited for", "internal/replica/topiclog/positions.go",
		"st.follows.countGateway(&st.consumers, gone.gateway, -1)\n\tst.consumers.remove(ref)\n\tst.follows.countGateway(&st.consumers, gone.gateway, +1)\n",
		"st.consumers.remove(ref)\n",
	},
	{
		"discard: its records are still read from the log", "internal/replica/logread/query.go",
		"if r.Commit <= q.discarded && ", "if false && ",
	},
	{
		"discard: a feed is not told of it", "internal/replica/logread/query.go",
		"max(q.Answer.Floor, v.Discards.through)", "v.Floor",
	},
	{
		"discard: an edge serves its records from memory", "internal/edge/reads/feed.go",
		"if belowFloor {", "if belowFloor && false {",
	},
	{
		"discard: a new reader does not wait for its barrier", "internal/edge/reads/reader.go",
		"r.Fresh || !known", "r.Fresh || !known && false",
	},
	{
		"discard: a feed that lags serves a new reader", "internal/edge/reads/reader.go",
		"fed && c.feed.head < least", "fed && c.feed.head < least && false",
	},
	{
		"discard: a backup that lags serves a new reader", "internal/edge/reads/scan.go",
		"max(m.AtLeast, least,", "max(m.AtLeast, 0*least,",
	},
	{
		"discard: a consumer of a wider prefix passes over its records", "internal/replica/topiclog/losses.go",
		"if f.overlaps(s.prefix) && moment > s.accepted && f.mayConcern(&s) && (within || moment > s.spared) && !s.ownership.ServesNone([]byte(f.prefix)) {", "if hasPrefix([]byte(s.prefix), f.prefix) && moment > s.accepted && f.mayConcern(&s) && (within || moment > s.spared) && !s.ownership.ServesNone([]byte(f.prefix)) {",
	},
	{
		"discard: it takes records that the operator had not seen", "internal/replica/topiclog/discards.go",
		"d.Through = min(heard, d.Through)", "_ = heard",
	},
	{
		"stretch: giving them up passes over those not yet taken", "internal/gateway/consumer/stretch.go",
		"c.tracks[0].assign(c.taken, 0)", "if c.tracks[0].at.After > c.taken.After {\nc.taken = c.tracks[0].at.Place\n}\nc.tracks[0].assign(c.taken, 0)",
	},
	{
		"stretch: an edge reads past its end", "internal/edge/reads/scan.go",
		"After: r.After, Until: c.scanEnd(r),", "After: r.After,",
	},
	{
		"a duplicate is shown to a consumer", "internal/replica/broker/decode.go",
		"reader.seek(r.Commit) {", "reader.seek(r.Commit) || reader.commit > r.Commit {",
	},
	{
		"a save that numbers a write may be undone", "internal/gateway/stake.go",
		"s.active() && (", "false && (",
	},
	{
		"a request that an edge said it held is never repeated", "internal/gateway/route/router.go",
		"case r.path.Datagram && d.held && sentAt <= d.heldAt:", "case r.path.Datagram && d.held:\n\t\treturn Never\n\tcase false:",
	},
	{
		"the client resends under a new session without proof", "internal/gateway/receipt.go",
		"e.outcome.Status = Unknown", "e.request = request{}",
	},
	{
		"an edge forgets the datagrams that it has taken", "internal/proto/seal/guard.go",
		"[r.Time].has(x) {", "[r.Time].has(x) && false {",
	},
	{
		"an edge takes a datagram that was meant for another", "internal/proto/seal/guard.go",
		" || r.Edge != 0 && r.Edge != g.mark {", " {",
	},
	{
		"an edge takes a datagram that was withheld", "internal/proto/seal/guard.go",
		"r.Time < g.floor || ", "",
	},
	{
		"a gateway believes a replayed reply", "internal/proto/seal/sender.go",
		"	w.seen |= 1 << count\n", "",
	},
	{
		"a patient backup vouches for a silent primary", "internal/replica/edges.go",
		" || status.Unheard > vouchFor", "",
	},
	{
		"a gateway that was kept waiting ignores its greeting", "internal/gateway/route/dialer.go",
		"return i != none && !r.dialer.dials[i].unwanted", "return i != none && !r.dialer.dials[i].unwanted && r.dialer.dials[i].waited < time.Nanosecond",
	},
	{
		"a full disk refuses the commit that would free it", "internal/replica/budget/ration.go",
		"	case a.Use == broker.NoUse:\n", "	case a.Use == broker.NoUse || a.Use == broker.Frees && s.Overdraft >= RoutineShare:\n",
	},
}...)
