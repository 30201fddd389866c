package main

const (
	edgePaths     = "internal/edge/uplink/paths.go"
	edgeDismissal = "internal/edge/dismissal.go"
)

// pathBugs keep clients at an edge whose path half works, or send them from one that is as good as any.
var pathBugs = []bug{
	{"paths: a late test fails no path", edgePaths, "if !p.keepsUp(now, rate, underWay) {", "if !p.keepsUp(now, rate, underWay) && false {"},
	{"paths: no test is padded", "internal/edge/uplink/path.go", "padded = l.tests%paddedEvery == 1 ||", "padded = false ||"},
	{"paths: a replica tells of no sound edge", "internal/replica/pathreports.go", "if e != to && e.path.last.Sound &&", "if false &&"},
	{"paths: a primary stays while one edge reaches it", "internal/replica/health/health.go", "2*p.edges < most", "false"},
	{"paths: a primary gives way for one edge of three", "internal/replica/health/health.go", "2*p.edges < most", "p.edges < most"},
	{"paths: a primary stays though its paths are lossy", "internal/replica/pathreports.go", "return e.path.last.Lossy", "return false"},
	{"paths: a gateway that waits is not dismissed", edgeDismissal, "conn.credential.pending > 0:", "conn.credential.pending < 0:"},
}

var pathUnitBugs = map[bug][]string{
	{"paths: the copy for a third edge is not counted", "internal/gateway/send.go", "frames := c.sendWrites(now, e.Frames, 0)", "frames := c.submit(now, e.Frames, 0, c.state.Numbered)"}: unitTest(
		"gateway", "TestAWriteIsNotWithdrawnWhileTheCopyAtTheThirdEdgeMayRun"),
	{"paths: an edge sends clients away though none is sound", edgePaths, " && s.rival.soundSince(s.to[s.primary].failedAt)", ""}: unitTest(
		"edge/uplink", "TestALatePathSendsClientsAwayOnlyWhileAnotherEdgeIsSound"),
	{"paths: a full link counts as a fault", edgePaths, "s.to[i].link.carried += len(b.frame)", "s.to[i].link.carried = 0"}: unitTest(
		"edge/uplink", "TestAFullLinkIsNoFault"),
	{"paths: a commit waits at an edge that is cut off", edgeDismissal, "case conn.calls > 0 &&", "case false &&"}: unitTest(
		"edge", "TestAConsumerDoesNotWaitForItsCommit"),
}
