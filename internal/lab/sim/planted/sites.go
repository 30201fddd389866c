package main

const (
	vsrPaths    = "internal/replica/vsr/paths.go"
	healthTrial = "internal/replica/health/trial.go"
)

// siteBugs let a replica lead whose paths to the others half work, or depose one whose paths are as good as any.
var siteBugs = []bug{
	{"sites: beats are enough for a path", vsrPaths, "r.now-path.delivered > patience ||", "r.now-path.delivered > patience && false ||"},
	{"sites: a path is trusted as soon as it delivers", vsrPaths, "return now-p.stalledAt < p.doubt", "return now < 0"},
	{"sites: a hindered replica stands like any other", "internal/replica/vsr/election.go", " && !r.outreached()", ""},
	{"sites: a hindered primary stays", healthTrial, "t.hindered.add(own.Outreached &&", "t.hindered.add(false &&"},
	{"sites: a hindered primary resigns only if it hears a quorum", "internal/replica/vsr/handover.go", " || r.outreached()", ""},
	{"sites: each primary of a shortage is taken for hindered", healthTrial, "(own.Blocked || m.history.successors < 2)", "true"},
}

// siteUnitBugs lengthen a gap in commits too seldom for the seeds.
var siteUnitBugs = map[bug][]string{
	{"sites: old doubts hide new stalls", vsrPaths, " || hindered && unsteady)", ")"}: unitTest(
		"replica/vsr", "TestWhereAllPathsAreInDoubt"),
	{"sites: a candidate that cannot win keeps its turn", "internal/replica/vsr/election.go", "r.cfg.count(newer) > 0", "r.cfg.count(newer) < 0"}: unitTest(
		"replica/vsr", "TestACandidateWithAnOlderLog"),
	{"sites: others wait for a candidate whose log is too old", "internal/replica/vsr/election.go", " && !r.outvoted()", ""}: unitTest(
		"lab/sim", "TestNobodyWaitsForACandidate"),
	{"sites: entries are fetched over a path that keeps stalling", "internal/replica/vsr/window.go", " && r.paths.from[i].steady(r.now)", ""}: unitTest(
		"replica/vsr", "TestEntriesAreFetchedOverASteadyPath"),
	{"sites: a checkpoint trickles in for good", "internal/replica/vsr/transfer.go", "r.cfg.count(better) > 0", "r.cfg.count(better) < 0"}: unitTest(
		"replica/vsr", "TestACheckpointsSourceIsGivenUp"),
	{"hosts: pauses are taken for a queue", "internal/replica/grant/grant.go", "pausesInTrip, mostPausing = 3,", "pausesInTrip, mostPausing = 0,"}: unitTest(
		"lab/speedsim", "TestPausesOfANeededBackup"),
	{"hosts: pauses lengthen the queue at a full disk", "internal/replica/grant/grant.go", "diskQueueWeight = 8", "diskQueueWeight = 0"}: unitTest(
		"lab/speedsim", "TestPausesLengthenNoQueueInFrontOfFullDisks"),
	{"hosts: late syncs are no pauses", "internal/replica/health/quorum.go", "max(m.pauses, m.hitches)", "m.pauses"}: unitTest(
		"lab/speedsim", "TestPausesOfANeededBackup"),
	{"hosts: a backup that lags keeps a starved primary in place", healthTrial, "m.shortOf() == OfProcessor || ", ""}: unitTest(
		"lab/speedsim", "TestAStarvedPrimaryGivesWay"),
	{"hosts: a laggard yields to a queue for a straggler", "internal/replica/health/background.go", "if m.relieves(source) {", "if false {"}: unitTest(
		"lab/speedsim", "TestALaggardRelieves"),
	{"hosts: a straggler's checkpoint does not yield", "internal/replica/health/background.go", "(straggles || ", "(straggles && false || "}: unitTest(
		"lab/speedsim", "TestTheCheckpointOfAStraggler"),
	{"hosts: a straggler is as good a source as any", "internal/replica/health/verdict.go", "i != m.self && i == m.ofPrimary.straggler", "false"}: unitTest(
		"lab/speedsim", "TestReplicasThatReturnFetchLittle"),
	{"hosts: a full link is forgotten at once", healthTrial, "return lately || ", "return lately && false || "}: unitTest(
		"lab/speedsim", "TestAPreferredReplicaWhoseLink"),
}
