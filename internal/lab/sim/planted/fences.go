package main

const (
	fence   = "internal/replica/vsr/fence.go"
	absence = "internal/replica/vsr/absence.go"
	primary = "internal/replica/vsr/primary.go"
)

var fenceBugs = []bug{
	{"fence: a silent replica is excused, and its run still counts", fence,
		"p.roster[i], p.acked[i] = Incarnation{Since: Stamp{r.meta.View, r.log.head().Op + 1}}, 0", "excused |= 1 << i"},
	{"fence: a replica is excused before its fence is committed", fence, "r[i].isFence() && r[i].Since.Op <= commit", "r[i].isFence()"},
	{"fence: a fence is made without a quorum of backers", fence, "if (backers &^ silent).Len() < cfg.quorum() {", "if false {"},
	{"fence: nobody is fenced", fence, "return silent & toBlame &^ fenced", "return toBlame & 0"},
	{"fence: one of five is fenced as soon as two would be", fence, "awayFor(spareFactor * cfg.FenceAfter)", "awayFor(cfg.FenceAfter)"},
	{"fence: an outage counts as absence", fence, "} else if governed {", "} else {"},
	{"fence: a replica that only the primary misses is fenced", fence, "heard |= 1<<i | Set(r.peers[i].Hears)", "heard |= 1 << i"},
	{"fence: a replica that gets entries only from its own site is not fenced", fence, "&& !fedBy(i, sources)", "&& !fedBy(i, sources|live)"},
	{"fence: a path counts as sound whenever it is not stalled", fence, "peers[i].Hears&^peers[i].Doubts", "peers[i].Hears"},
	{"fence: a replica that keeps up on lossy paths is fenced", fence, "head == before && head < commit &&", "(head == before || true) &&"},
	{"fence: a replica whose disk hangs is not fenced", fence, "return peers[i].Stalled ||", "return false ||"},
	{"fence: a primary with unsteady paths blames the others", fence, "!unsteady && f.useless[i] >= steadyAfter", "f.useless[i] >= 0"},
	{"fence: a cold start takes back a replica that no entry can reach", "internal/replica/vsr/beat.go", "(!fenced || p.proved(", "(!fenced || true || p.proved("},
	{"fence: a replica rejoins while its disk hangs", "internal/replica/vsr/backup.go", "(r.diskStalled() || !r.paths", "(false || !r.paths"},
	{"fence: a replica rejoins while no entry can reach it", "internal/replica/vsr/backup.go", "!r.paths.provedByMember(&r.peers))", "false)"},
	{"fence: a fenced run rejoins under its old boot id", fence, "	f.heeded = own.Since\n	return true", "	f.heeded = own.Since\n	return false"},
	{"fence: a fenced run takes itself to be replaced", "internal/replica/vsr/membership.go", "!me.Cold && !me.isFence():", "!me.Cold:"},
	{"fence: a group that can commit nothing keeps its fence", fence, "if r.waitsBehindFence() {", "if false {"},
	{"fence: fenced runs keep standing", fence, "return r[i].isFence() && own[i].Since.Before(r[i].Since)", "return false"},
	{"fence: a fence that one log has voids a quorum's votes", election, "if v != nil && !r.log.head().Stamp().Before(v.Head) {", "if v != nil {"},
	{"fence: an excuse outlasts the readmission", primary, "p.acked[from], p.excused = 0, p.excused&^(1<<from)", "p.acked[from] = 0"},
	{"fence: an operator's start keeps an excuse", primary, "r.primary.excused = invite.excused(r.cfg.Replicas)", "r.primary.excused &= invite.leftOut(r.cfg.Replicas)"},
	{"fence: a new lineup keeps the old one's excuses", primary, "!r.cfg.isInherited(head) {", "head != nil {"},
	{"fence: a new lineup starts on the old one's excuse", absence, "if head.View.Lineup() < r.cfg.Lineup {", "if false {"},
	{"fence: a cold vote recalls nobody", absence, "if m.Cold && boot != 0 {", "if false && boot != 0 {"},
	{"fence: recalls are not read from the disk", "internal/replica/store/meta.go", "recalled[i] = vsr.View(le.Uint64(b[88+8*i:]))", "recalled[i] = 0"},
	{"fence: a voter accepts an excuse that it has recalled", absence, "allowed = ^r.meta.Recalled.since(m.ExcusedIn)", "allowed = ^Set(0)"},
	{"fence: a candidate does not hear of recalls", absence, "excused &^= r.peers[i].Recalled.since(head.View)", "_ = i"},
	{"fence: an operator's start passes for an excused one", absence, "return absence{all: named & away}", "return absence{all: named & away, excused: true}"},
	{"fence: an excused replica's empty disk holds up a start", absence, "excused & (away | unfit), excused: true}", "excused & (away | unfit&0), excused: true}"},
	{"fence: an excused replica counts as a bad disk", election, "&^ e.invite.excused(r.cfg.Replicas)).Len()", ").Len()"},
	{"fence: a vote goes unsaved beside a fence", unreadable, " && !r.election.invite.Fenced", ""},
}

const forgetting = "internal/replica/vsr/forgetting.go"

// The simulator cannot copy a node's memory, and puts no more disks back beside a fence than a group tolerates.
var forgettingBugs = map[bug][]string{
	{"forgetting: only a beat's number shows a snapshot", forgetting, " || m.Promised.Before(known.Promised))", ")"}: unitTest(
		"replica/vsr", "TestAMachineThatIsPutBackWithItsMemory"),
	{"forgetting: the disk stays whole", forgetting, "	r.meta.Whole = false\n", ""}: unitTest(
		"replica/vsr", "TestAMachineThatIsPutBackWithItsMemory"),
	{"forgetting: a vote that is behind counts", election, "m.Boot == p.Boot && m.Promised.Before(p.Promised) {", "m.Boot == p.Boot && false {"}: unitTest(
		"replica/vsr", "TestAVoteCountsForNothing"),
	{"forgetting: a late beat ends a run", forgetting, " || !r.pulse.last.isBehind(m) {", " {"}: unitTest(
		"replica/vsr", "TestALateBeatEndsNoRun"),
	{"fence: a cold start gives the excused no time to connect", absence, "return r.now < w.ends", "return false"}: unitTest(
		"replica/vsr", "TestColdStartGivesExcusedReplicasTimeToConnect"),
}
