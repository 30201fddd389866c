package main

const (
	edgeListener  = "internal/edge/reads/listener.go"
	edgeWakeQueue = "internal/edge/reads/wakequeue.go"
	edgeLead      = "internal/edge/reads/lead.go"
	edgeRivals    = "internal/edge/reads/rivals.go"
	edgeStem      = "internal/edge/reads/stem.go"
)

// sleepBugs leave a sleeping gateway without its command.
var sleepBugs = []bug{
	{"sleep: an edge speaks for the time before it watched", "internal/edge/reads/board.go", "max(s.from, b.forgotten)", "max(min(s.from, 1), b.forgotten)"},
	{"sleep: a gateway is given only its newest command", "internal/edge/reads/excerpt.go", "found), previous", "found), previous&0"},
	{"sleep: a gateway registers at two edges", "internal/gateway/listen/listen.go", "posts = 3", "posts = 2"},
	{"sleep: a listener that is behind is registered", edgeListener, "m.Newest <= l.after && c.now < l.ends", "c.now < l.ends"},
	{"sleep: a late registration replaces a newer one", edgeRivals, "int32(r.Sent-l.sent) > seal.MostOvertaken", "int32(r.Sent-l.sent) > -seal.MostOvertaken"},
	{"sleep: a registration of the same second replaces a newer one", edgeRivals, "int32(r.Sent-l.sent) > seal.MostOvertaken", "int32(r.Sent-l.sent) > seal.MostOvertaken || r.Sent == l.sent"},
	{"pacing: the last wake-up of a queue is dropped", edgeWakeQueue, "q.count == 1 {", "q.count <= 2 {"},
	{"pacing: a flow that has had its turn gets no other", edgeWakeQueue, "		s := f.waiting.pop()\n", "		s := f.waiting.pop()\n		q.count, f.waiting = q.count-len(f.waiting), nil\n"},
	{"pacing: a wake-up that waits is not told of a newer record", edgeListener, "	l.news, l.owed = news, true", "	if !l.owed {\n		l.news, l.owed = news, true\n	}"},
	{"pacing: a standby's wake-up is never queued", edgeLead, "case !h.listener.owed:", "case true:"},
	{"lead: a command is brought from beyond the gateway's place", edgeLead, "request.SetPlace(own.Place)", "request.SetPlace(own.Place.At(l.news.Newest - 1))"},
}

// sleepUnitBugs need a reader that never asks again, or a rare order of events.
var sleepUnitBugs = map[bug][]string{
	{"pacing: a reader's turn does not wake it", "internal/edge/reads/subscription.go", "if r.owed = false; owed {", "if r.owed = false; owed && false {"}: unitTest(
		"edge/reads", "TestGatewaysThatWaitInAReadTakeTheirTurns"),
	{"broadcast: a kept wake-up is not repeated", "internal/edge/reads/kept.go", "l.waker.Tell(news); !l.reliable {", "l.waker.Tell(news); false {"}: unitTest(
		"edge/reads", "TestAKeptWakeUpIsRepeatedUnless"),
	{"broadcast: an earlier record's confirmation answers a wake-up", "internal/edge/reads/kept.go", "through >= l.after && ", ""}: unitTest(
		"edge/reads", "TestAKeptWakeUpIsRepeatedUnless"),
	{"broadcast: the reserve loses its wake-ups", edgeListener, "c.reserve.add(heldWakeUp{l, flow, c.now, true})", "_ = flow"}: unitTest(
		"edge/reads", "TestOtherEdgesTakeOverFromASlowOne"),
	{"broadcast: the reserve is never overdue", "internal/edge/reads/reserve.go", "if c.reserve.isOverdue(c.now) {", "if false {"}: unitTest(
		"edge/reads", "TestTwoEdgesThatFailAFewGateways"),
	{"broadcast: an edge that is outrun puts senders off", edgeWakeQueue, "min(max(0, 2*ranks*c.uses[fromQueue]-1), 1)", "1.0"}: unitTest(
		"edge/reads", "TestOtherEdgesTakeOverFromASlowOne"),
	{"broadcast: a stem's reader passes over a run", "internal/edge/reads/runs.go", "&keptRun{*run, links}), r.Commit", "&keptRun{*run, links}), sub.since"}: unitTest(
		"edge/reads", "TestEveryReaderOfARunsTopics"),
	{"broadcast: a released record is served from its run", "internal/edge/reads/runs.go", "s.runs[0].Shared.Commit <= through", "lastOf(&s.runs[0].Run) <= through"}: unitTest(
		"edge/reads", "TestARunIsForgottenOnce"),
	{"lead: a standby that is told of one record forgets the next", edgeLead, "l.owed = l.owed && l.news.Newest > l.after", "l.owed = false"}: unitTest(
		"edge/reads", "TestAStandbyWakesItsGatewayUnless"),
	{"lead: the time since the registration counts twice towards a command's life", edgeLead, "own.registeredAt+waited/driftShare)", "own.registeredAt-waited)"}: unitTest(
		"edge/reads", "TestABroughtCommandsLifeCounts"),
}
