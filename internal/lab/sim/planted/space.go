package main

var spaceBugs = []bug{
	{
		"space: an edge that is cut off makes up answers", "internal/edge/leaving.go",
		"	return outlook == uplink.AsGood\n", "	return outlook != 0\n",
	},
	{
		"space: the reserve is only free space", "internal/replica/store/reserve.go",
		"f.Allocate(p.size)", "f.Allocate(0)",
	},
	{
		"space: a remedy is refused like any other change", "internal/replica/budget/ration.go",
		"!s.reaches(operatorsShare) || broker.IsRemedy(commands)", "!s.Full",
	},
	{
		"space: nothing is copied for a backup with a smaller budget", "internal/replica/keeper.go",
		"&& state.Bytes < backup/2", "&& state.Bytes < backup*0",
	},
	{
		"space: a gateway whose held records fill the room for kept ones is shut out", "internal/replica/budget/ration.go",
		"deliveryShare && allowed() || early()", "deliveryShare && allowed()",
	},
	{"space: a full disk logs more time than has passed", "internal/replica/idle.go", "LeapTime(owed)", "LeapTime(2 * owed)"},
}
