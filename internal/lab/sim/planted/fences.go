package main

const (
	fence   = "internal/replica/vsr/fence.go"
	absence = "internal/replica/vsr/absence.go"
	work    = "internal/replica/vsr/work.go"
	remedy  = "internal/replica/vsr/remedy.go"
	primary = "internal/replica/vsr/primary.go"
)

var fenceBugs = []bug{
	{"fence: a silent replica is excused, and its run still counts", fence,
		"p.roster[i], p.acked[i] = Incarnation{Since: Stamp{r.meta.View, r.log.head().Op + 1}}, 0", "excused |= 1 << i"},
	{"fence: a replica is excused before its fence is committed", fence, "r[i].isFence() && r[i].Since.Op <= commit", "r[i].isFence()"},
	{"fence: nobody is fenced", fence, "return idle &^ fenced", "return idle & 0"},
	{"fence: one of five is fenced as soon as two would be", fence, "idleFor(spareFactor * cfg.FenceAfter)", "idleFor(cfg.FenceAfter)"},
	{"fence: time without a working quorum counts", work, "if serving.Len() < r.cfg.quorum() {", "if false {"},
	{"fence: a replica that only the primary misses is fenced", work, "serving|p.Workers&^live&^self", "serving"},
	{"fence: a replica works if another hears it", work, "serving|p.Workers&^live&^self", "serving|Set(p.Hears)&^live&^self"},
	{"fence: a replica works if it shows no bad sign", work, "return (level || resting || stored ||", "return (true || level || resting || stored ||"},
	{"fence: a replica that is behind does no work", work, "return (level || resting || stored ||", "return (level || resting || stored && false ||"},
	{"fence: a replica with nothing to store does no work", work, "return (level || resting || stored ||", "return (level && false || resting || stored ||"},
	{"fence: a member without room does no work", work, "return (level || resting || stored ||", "return (level || resting && false || stored ||"},
	{"fence: a replica that hears no primary is level with it", work, "r.linked() && !r.complaining() &&", "r.linked() &&"},
	{"fence: a replica that copies does no work", work, "case !copying.Has(i):", "case true || !copying.Has(i):"},
	{"fence: each new run's copying puts the clock back", work, "case restarts.fruitless <= fewRuns:", "case true:"},
	{"fence: a readmitted replica is fenced for its earlier absence", fence, "c.idle[i]-f.atoned[i] >= d", "c.idle[i] >= d"},
	{"fence: a slow disk gets its whole backlog at once", "internal/replica/vsr/writer.go", "w.portion.limit(&r.cfg))", "r.cfg.PipelineBytes)"},
	{"fence: a replica of release 0.7.0 does no work", "internal/replica/vsr/codec.go", "m.Working, m.Workers = !m.Stalled,", "m.Working, m.Workers = false,"},
	{"fence: a replica rejoins without proof of work", "internal/replica/vsr/backup.go", "me.isFence() && !r.working()", "false"},
	{"fence: a replica is readmitted without a working quorum", primary, "p.roster[from].isFence() && !r.mayReadmit(from)", "false"},
	{"fence: a fenced run rejoins under its old boot id", fence, "	f.heeded = own.Since\n	return true", "	f.heeded = own.Since\n	return false"},
	{"fence: a fenced run takes itself to be replaced", "internal/replica/vsr/membership.go", "!me.Cold && !me.isFence():", "!me.Cold:"},
	{"fence: a group that can commit nothing keeps its fence", fence, "if r.needsColdStart() {", "if false {"},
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
	{"fence: an operator's start passes for an excused one", absence, "return absence{all: away}", "return absence{all: away, excused: true}"},
	{"fence: a cold start invites the excused", absence, "return whole && (newest.Before(head) ||", "return whole && (true || newest.Before(head) ||"},
	{"fence: a stuck primary does not invite the excused", absence, "r.mode == leading && r.peers[i].Working)", "false)"},
	{"fence: a cold start waits for a replica that cannot vote", election, " && complains && !silent.Has(i)", " && complains && (true || !silent.Has(i))"},
	{"fence: a candidacy outlasts the runs that it invited", election, "if r.invitationIsVoid() {", "if false {"},
	{"fence: a replica that keeps exiting is taken for a voter", work, "return s.count > fewRuns &&", "return false &&"},
	{"fence: a stuck group refuses an operator's start", "internal/replica/vsr/without.go", "r.hasPrimary() && r.work.waited < r.timeout() {", "r.hasPrimary() {"},
	{"fence: no entry goes ahead of a fence", fence, "overdue != 0 && !tried {", "overdue != 0 && !tried && false {"},
	{"fence: a replica that only lacks its link to the primary does no work", work, " || r.stranded())", ")"},
	{"fence: backups follow a primary that an operator has left out", "internal/replica/vsr/backup.go", "r.leftToOperator().Has(from) &&", "false &&"},
	{"fence: an idle disk is not tried", work, "		w.resave = true\n", ""},
	{"fence: an unreadable disk waits for the excused", unreadable, " && !r.unexcusedHoldTheLog(whole)", ""},
	{"remedy: replicas that keep exiting vouch for each other", remedy, "fits := set&failing == 0", "fits := set&failing == 0 || true"},
	{"remedy: excused replicas count as bad disks", remedy, "awaited, lacking := absent&^excused,", "awaited, lacking := absent,"},
	{"remedy: a damaged disk is not counted", remedy, "case (absent | lacking).Len() < quorum:", "case absent.Len() < quorum:"},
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
	{"forgetting: a run that is behind gets votes", election, "p.behind && p.Boot == m.Boots[from] {", "p.behind && false {"}: unitTest(
		"replica/vsr", "TestNobodyVotesForARun"),
	{"forgetting: a late beat ends a run", forgetting, " || !r.pulse.last.isBehind(m) {", " {"}: unitTest(
		"replica/vsr", "TestALateBeatEndsNoRun"),
	{"fence: a fence is made without a quorum of backers", fence, "if (backers &^ idle).Len() < cfg.quorum() {", "if false {"}: unitTest(
		"replica/vsr", "TestAFenceNeedsAQuorum"),
	{"fence: no cold start is tried beside a replica that has restarted often", election, "r.voters(), r.unanswering()", "r.voters(), r.nonVoters()"}: unitTest(
		"lab/sim", "TestAColdStartDoesNotWaitBecause"),
	{"fence: a dismissed replica's own disk proves the others", fence, "(r.storers(p.trial)&^overdue).Len()", "r.storers(p.trial).Len()"}: unitTest(
		"lab/sim", "TestNoMachineIsShutOutWhile"),
	{"fence: a dismissed replica is admitted again at once", fence, "r.primary.dismissed(r.now).Has(i) || ", ""}: unitTest(
		"lab/sim", "TestAMinorityThatIsLostAsAMoveTakesOver"),
	{"fence: no entry goes ahead of a readmission", fence, "r.commit < wish.trial {", "false {"}: unitTest(
		"lab/sim", "TestEmptyReplicasKeepTheirExcuses"),
	{"fence: a new run works until it has met the primary", work, " && r.now-r.began >= latelyTimeouts*r.timeout()", ""}: unitTest(
		"lab/sim", "TestReplicasThatKeepExitingAreFencedThough"),
	{"fence: a cold start gives the excused no time to connect", absence, "return r.now < w.ends", "return false"}: unitTest(
		"replica/vsr", "TestColdStartGivesExcusedReplicasTimeToConnect"),
}
