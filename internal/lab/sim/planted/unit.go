package main

// unitBugs gives the test for each bug that the simulator is not relied on to catch.
var unitBugs = map[bug][]string{
	{"orders: a checkpoint sees later stages", fatesTable, "if p.epoch != t.epoch {", "if false {"}: {
		"./internal/replica/fates", "-run", "TestASnapshotDoesNotChange",
	},
	{"growth: a plan overrules the operator", "internal/replica/broker/growth.go", "\t\tif g.Fixed {\n", "\t\tif false {\n"}: {
		"./internal/replica/broker", "-run", "TestALimitThatAnOperatorSetStaysUntilItIsFreed",
	},
}
