package main

// unitBugs gives the test for each bug that the simulator is not relied on to catch.
var unitBugs = map[bug][]string{
	{"mqtt retained: records overtake it", mqttSend, "if !c.sendRetained(group) {", "if !c.sendRetained(group) && false {"}: unitTest(
		"edge/mqttconn", "TestRetainedMessagesComeBeforeAnyNewerRecord"),
	{"mqtt QoS 2: the PUBREL does not wait for the position", "internal/edge/mqttconn/exactly.go", "return c.persistent && slices.", "return false && slices."}: unitTest(
		"edge/mqttconn", "TestAtQoS2ThePublishWaitsForItsIDAndThePubRelForThePosition"),
	{"orders: a checkpoint sees later stages", fatesTable, "if p.epoch != t.epoch {", "if false {"}: {
		"./internal/replica/fates", "-run", "TestASnapshotDoesNotChange",
	},
	{"growth: a plan overrules the operator", "internal/replica/broker/growth.go", "\t\tif g.Fixed {\n", "\t\tif false {\n"}: {
		"./internal/replica/broker", "-run", "TestALimitThatAnOperatorSetStaysUntilItIsFreed",
	},
}
