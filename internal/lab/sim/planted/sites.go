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
