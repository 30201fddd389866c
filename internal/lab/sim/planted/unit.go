package main

// unitBugs gives the test for each bug that the simulator is not relied on to catch.
var unitBugs = map[bug][]string{
	{"an edge that can open no link for reading keeps its readers", "internal/edge/reads/core.go", "c.outage.failed(now, link)", ""}: unitTest(
		"edge/reads", "TestAnEdgeThatCanOpenNoLinkForReading"),
	{"mqtt: a low tag is taken for a repeat", "internal/replica/mqttsessions/tags.go", "case found && t.recent[i] == m:", "case m.tag != 0 && i < len(t.recent):"}: unitTest(
		"replica/broker", "TestATaggedMQTTMessageIsStoredOnceAndNeverLostInSilence"),
	{"growth: a primary raises the limits only once", "internal/replica/growth.go", "{ t.growing = false }", "{}"}: unitTest(
		"replica", "TestOnePrimaryKeepsRaisingALimit"),
	{"growth: the primary goes by its own memory", "internal/replica/growth.go", "(memory == 0 || theirs < memory)", "memory == 0"}: unitTest(
		"replica", "TestOnePrimaryKeepsRaisingALimit"),
	{"sleep: a listener that is behind is registered", edgeListener, "m.Newest <= l.after && c.now < l.due", "c.now < l.due"}: unitTest(
		"edge/reads", "TestAListenerThatHasMissedARecordIsToldAtOnce"),
	{"regroup: a reader that missed a split is told that it has caught up", "internal/edge/reads/split.go", "return r.Merged &&", "return false &&"}: unitTest(
		"edge/reads", "TestAReaderThatMissedASplitIsToldToRetry"),
	{"regroup: the feed serves the log from before a split", "internal/edge/reads/reader.go", " && r.After >= r.SplitAt", ""}: unitTest(
		"edge/reads", "TestTheFeedDoesNotServeTheLogFromBeforeASplit"),
	{"cursor: a replica that lags calls a new view lost", "internal/edge/reads/scan.go", " || m.Foreign && p.view != 0)", ")"}: unitTest(
		"edge/reads", "TestALaggingReplicasRefusalIsNotPassedOn"),
	{"mqtt retained: it is sent after its expiry", "internal/edge/mqttconn/retained.go", "r.Expiry != 0 && left <= 0 || ", ""}: unitTest(
		"edge/mqttconn", "TestRetainedMessagesComeBeforeAnyNewerRecord"),
	{"directory: an id is given out twice", facts, "case c.Verb == Create && old.Stamp != 0:", "case false:"}: unitTest(
		"replica/directory", "TestDecisions"),
	{"groups: a cursor of too few groups is accepted", edgeMerging, "case int(m.Count) != c.groupCount():", "case int(m.Count) > c.groupCount():"}: unitTest(
		"edge", "TestAConsumerMustKnowOfEveryGroup"),
	{"groups: a reader without a cursor is given the first group", edgeGroup, "conn.readsGroup == Unchosen:", "conn.readsGroup == Unchosen:\nconn.ReadGroup(0)\ncase false:"}: unitTest(
		"edge", "TestAConsumerMustKnowOfEveryGroup"),
	{"shares: a replica that lags fences the new worker", "internal/edge/reads/scan.go", "m.Result == wire.Truncated || m.Result == wire.Fenced ||", "m.Result == wire.Truncated ||"}: unitTest(
		"edge/reads", "TestALaggingReplicasRefusalIsNotPassedOn"),
	{"a stale replica shows that a position is another cluster's", "internal/gateway/consumer/reading.go", "case m.Result == wire.RetryLater:\n", "case m.Head != 0 && m.Head < l.config.After:\n		l.stopReading(ErrOtherCluster)\n	case m.Result == wire.RetryLater:\n"}: unitTest(
		"gateway/consumer", "TestAReplicaThatIsBehindTheCursorDoesNotEndTheReading"),
	{"asking again does not renew a receipt's protection", "session/register.go", "		t.askedAfter(&r.Credential, a.Receipt.Session)\n", ""}: {
		"./session", "-run", "TestAgainstModel",
	},
	{"remade: a consumer follows a position that was made anew", "internal/replica/topiclog/positions.go", "case ref == 0 || p.Op != wire.PositionOpen && p.Made != 0 && c.created > p.Made:", "case ref == 0 || p.Op != wire.PositionOpen && false:"}: unitTest(
		"replica/broker", "TestAReaderOfADeletedPositionDoesNotMoveItsSuccessor"),
	{"health: one dip is a new trouble", "internal/replica/health/trial.go", "promiseMemory && m.steadyRate() <", "promiseMemory && m.own.rate <"}: unitTest(
		"replica/health", "TestOneDipOfThePrimarysRateIsNoNewTrouble"),
	{"a gateway waits for a restored session to fill its gap", "internal/gateway/receive.go", "return m.Next <= c.state.Done &&", "return false &&"}: unitTest(
		"gateway", "TestAGatewayLeavesASessionThatAwaitsAnAnsweredRequest"),
	{"mqtt retained: records overtake it", mqttSend, "if !c.sendRetained(group) {", "if !c.sendRetained(group) && false {"}: unitTest(
		"edge/mqttconn", "TestRetainedMessagesComeBeforeAnyNewerRecord"),
	{"mqtt shared: on a full disk a member at a live edge is taken for gone", "internal/replica/presence/rollcall.go", "[missedCalls-1]", "[0]"}: unitTest(
		"lab/sim", "TestAMemberTakesOverFromOneWhoseEdgeDiesWhileTheDiskIsFull"),
	{"mqtt QoS 2: the PUBREL does not wait for the session", mqttExactly, "o.Received && c.isStored(o.revision)", "o.Received"}: unitTest(
		"edge/mqttconn", "TestAtQoS2EachPacketWaitsForTheSessionAndThePositionForThePubComp"),
	{"orders: a checkpoint sees later stages", fatesTable, "if p.epoch != t.epoch {", "if false {"}: {
		"./internal/replica/fates", "-run", "TestASnapshotDoesNotChange",
	},
	{"growth: a plan overrules the operator", "internal/replica/limits/table.go", "if g.Fixed {\n", "if false {\n"}: {
		"./internal/replica/broker", "-run", "TestALimitThatAnOperatorSetStaysUntilItIsFreed",
	},
}
