package main

const vsrDir, storeChain = "internal/replica/vsr/", "internal/replica/store/chain.go"

const putBack, lineage, withheld = "internal/replica/putback.go", "internal/replica/broker/history.go", "internal/edge/reads/withheld.go"

const witness = "internal/replica/witness.go"

var historyBugs = []bug{
	{"history: old entries wait for room that nobody has", vsrDir + "room.go", "primary != nil && r.hasMoreRoom(r.cfg.primaryOf(r.meta.View))", "(primary == nil || primary.Boot != 0)"},
	{"history: the scrub reads the cache", vsrDir + "scrub.go", "s.disk.Reread(", "s.disk.Read("},
	{"history: the scrub leaves the checkpoint out", vsrDir + "scrub.go", "s.rounds%checkpointTurn == 0", "false"},
	{"history: first folders begin with number 1", "internal/replica/term.go", "			n.beginNumbers()\n", ""},
	{"history: a skip depends on the copy", "internal/replica/history.go", "numbersPerMilli, dated)", "numbersPerMilli, 0)"},
	{"history: a salvage shares a deposed primary's numbers", "internal/ops/salvage/transplant.go", "e.Op <= found.Head.Commit", "true"},
	{"history: a cold start relies on copies", vsrDir + "membership.go", "r.cfg.Copied == nil || !r.cfg.Copied()", "true"},
	{"history: an edge's proof stops nothing", putBack, "found && number > h.proof.Seen", "found && false"},
	{"history: a backup keeps an edge's proof to itself", witness, "m.Seen = n.history.putBack().Seen", "m.Seen = 0"},
	{"history: a replica with a lost entry just exits", witness, "case w.heeded:", "case true:"},
	{"history: a replica is heeded before the stop is logged", witness, "(l.PutBack.Seen != 0 || proof.Seen", "(l != nil || proof.Seen"},
	{"history: a stop is not logged", putBack, "proof.Seen > t.putBack", "false"},
	{"history: a confirmation is not logged", putBack, "t == nil || !stopped", "t == nil || stopped || !stopped"},
	{"history: an unfinished restore releases records", "internal/replica/lineage/lineage.go", "func (l *Summary) Frozen() bool { return l.Unfinished || l.PutBack.Seen != 0 }", "func (l *Summary) Frozen() bool { return l.PutBack.Seen != 0 }"},
	{"history: a checkpoint forgets the lineage", "internal/replica/lineage/checkpoint.go", "if l.summary == (Summary{}) {", "if true {"},
	{"history: a salvage trusts its sessions", "internal/replica/broker/history.go", "\tb.table.Disown(b.entry.At)\n", ""},
	{"history: undecided commands are delivered", withheld, "record.Commit <= w.Undecided", "false"},
	{"history: cancelled commands are delivered", withheld, "record.Commit <= w.Cancelled", "false"},
	{"history: uncertain commands are delivered", withheld, "w.Uncertain.Have(record.Commit)", "false"},
	{"history: cancelled commands go unmentioned", withheld, "		a.Released, a.Sure = true, true\n", ""},
	{"history: a primary asks for released entries for ever", vsrDir + "retention.go", "r.mode != leading && !r.linked()", "!r.linked()"},
	{"history: a backup without room never learns of a release", vsrDir + "catchup.go", "		r.seekRoom()\n", ""},
	{"history: a backup outgrows its budget", vsrDir + "room.go", "r.room.known && r.room.Left <= 0 || ", ""},
	{"history: a backup fills its file system", vsrDir + "room.go", "bytes <= m.Space", "bytes >= 0"},
	{"history: a replica trims by a peer's floor", vsrDir + "beat.go", "	if r.digests.compare(", "	r.retention.released = max(r.retention.released, m.Keep)\n	if r.digests.compare("},
	{"history: a stored floor is trusted", vsrDir + "retention.go", "t.checked, r.meta.Keep = true, t.released", "t.checked = true"},
	{"history: any checkpoint is installed", vsrDir + "transfer.go", "at.View < own.View || at.Last < own.Last || !loaded.MayFollow(own.Last)", "own == nil"},
	{"history: a cold start uses a lost history's views", vsrDir + "election.go", "cold && r.cfg.ColdView != nil", "false"},
	{"history: a first folder is always whole", vsrDir + "without.go", "m.unused() && opened > m.View", "false"},
	{"history: a stale segment is indexed", storeChain, "err := s.mergeBackwards(before, checkpoint)", "_, err := s.mergeForwards(before, 0)"},
	{"a gateway waits for a restored session to fill its gap", "internal/gateway/receive.go", "return m.Next <= c.state.Done &&", "return false &&"},
}
