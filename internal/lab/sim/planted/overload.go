package main

const longWait, cohorts = "internal/edge/longwait.go", "internal/edge/cohort.go"

// overloadBugs break no promise, and cost throughput or time. So the simulator of speed must catch them, where it has the load for that.
var overloadBugs = map[bug][]string{
	{"overload: a long wait is not named", longWait, "if wait <= shortWait {", "if wait <= shortWait || true {"}: unitTest(
		"lab/speedsim", "TestAnOverloadCostsNoThroughput"),
	{"overload: the named wait does not grow with the queue", longWait, "cs.later(&f.last.summary, wait)", "cs.later(&f.last.summary, 0)"}: unitTest(
		"lab/speedsim", "TestAnOverloadCostsNoThroughput|TestThroughputReturns"),
	{"overload: a lost answer is awaited for twice the queue's time", longWait, "(cs.queue.timeLeft(f)+lostAnswer)*2/3, ", ""}: unitTest(
		"edge/datagrams", "TestAGatewayWhoseAnswerIsLost"),
	{"overload: a priority credential is told to wait", longWait, "if co.priority || now", "if now"}: unitTest(
		"edge/datagrams", "TestAPriorityGatewayIsNotPaused"),
	{"overload: a stall passes for a long queue", longWait, " || now-cs.queue.movedAt > stalledAfter", ""}: unitTest(
		"edge/datagrams", "TestAStalledQueueNamesNoTime"),
	{"overload: a stall that has ended counts as a wait", longWait, "now-cs.queue.movingSince, ", ""}: unitTest(
		"edge/datagrams", "TestAStallThatHasEnded"),
	{"overload: a heavy loss passes for room for dials", "internal/edge/accept/thin.go", "s.ofAll /= 2 * thinGrowth", ""}: unitTest(
		"edge/accept", "TestAHeavyLossThinsDials"),
	{"overload: a class of rate is left in a shortage", cohorts, "standing || q.cohorts.short", "standing"}: unitTest(
		"edge", "TestSteadyGatewaysThatBegan"),
	{"overload: a share stays with the class that its credentials have left", cohorts, "co.kin.right(&co.sent)", "co.sent.usual()"}: unitTest(
		"edge", "TestSteadyGatewaysThatBegan"),
	{"overload: a long history counts for nothing", cohorts, "max(co.usual/(cs.whole+1)/seniority, co.sent.mean/(cs.means+1))", "co.usual / (cs.whole + 1) / seniority"}: unitTest(
		"edge", "TestASurgeThatGrowsSlowly"),
	{"overload: an edge that lags keeps its gateways", "internal/replica/grants.go", "e.speaks >= wire.Format8 && t.grants.Lags(e.share)", "false"}: unitTest(
		"lab/speedsim", "TestGatewaysLeaveAnEdgeThatLags"),
	{"overload: an edge lags that only waits for the cluster", "internal/replica/grant/lag.go", " && other.recent > s.recent", ""}: unitTest(
		"replica/grant", "TestNoEdgeLags"),
	{"overload: a gateway without another edge is ignored for good", "internal/edge/rationing.go", " || cred.flow.ignoredSince != 0 {", " {"}: unitTest(
		"edge/datagrams", "TestAnEdgeThatLags"),
	{"turns: a lost edge is awaited for half a minute", "internal/replica/gathering.go", "now < t.at+turnPatience", "now < t.at+turnPatience<<12"}: unitTest(
		"lab/speedsim", "TestALostEdge"),
	{"turns: a turn is never due", "internal/edge/uplink/cadence.go", "return c.due + doorLeeway", "return c.due + 64*turnPeriod"}: unitTest(
		"lab/speedsim", "TestALostEdge"),
}
