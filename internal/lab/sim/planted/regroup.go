package main

const (
	edgeMerging  = "internal/edge/merging.go"
	cursorMerge  = "internal/proto/cursor/merge.go"
	consumerGrow = "internal/gateway/consumer/grow.go"
	mqttBranches = "internal/edge/mqttconn/branches.go"
)

// regroupBugs loosen each of the rules by which readers follow a split.
var regroupBugs = []bug{
	{"regroup: both sides serve the log that they share", queryFile, " || !q.portion.has(r)", ""},
	{"regroup: a commit is acknowledged that the child lacks", "internal/edge/answers.go", "cmd.groups < c.generation()", "false"},
	{"regroup: a reader begins the child at the split", cursorMerge, "if parent.After > origin.At {", "if parent.After > 0 {"},
	{"regroup: a record is of the group that serves it", cursorMerge, "if answer.Count == 0 {", "if answer.Count < 1<<30 {"},
	{"regroup: the child's records overtake older batches", merge, "m.readFor(oldest) < len(m.parts) {", "m.readFor(oldest) < 0 {"},
	{"regroup: the child's Core forgets a commit", consumerGrow, "wanted: cursor.Inherit(k.wanted, origin)", "wanted: cursor.Inherit(k.stored, origin)"},
	{"regroup: a reader that missed a split is told that it has caught up", "internal/edge/reads/split.go", "return r.Merged &&", "return false &&"},
	{"regroup: the feed serves the log from before a split", "internal/edge/reads/reader.go", " && r.After >= r.SplitAt", ""},
}

func unitTest(pkg, name string) []string { return []string{"./internal/" + pkg, "-run", name} }

var regroupUnitBugs = map[bug][]string{
	{"regroup: a replica that lacks a split serves a reader that knows of it", queryFile, "q.portion.generation < int(q.Generation)", "false"}: unitTest(
		"replica/logread", "TestAReplicaThatLacksASplit"),
	{"regroup: a reader surely lacks the other side's records", "internal/replica/logread/losses.go", " && q.After >= q.portion.shared", ""}: unitTest(
		"replica/logread", "TestALossFromBeforeASplit"),
	{"regroup: a reader takes the parent's later losses for the child's", cursorMerge, "min(parent.Accepted, origin.At)", "max(parent.Accepted, 0)"}: unitTest(
		"proto/cursor", "TestACursorGrows"),
	{"regroup: a worker opens its share again in the child", consumerGrow, "l.suspects, l.believe, l.reopen = false, nil, nil", "l.opened = false"}: unitTest(
		"gateway/consumer", "TestAWorkerDoesNotOpenAgain"),
	{"regroup: a branch passes a message that awaits its PUBACK", mqttBranches, "slices.Clone(s.unacknowledged)", "nil"}: unitTest(
		"edge/mqttconn", "TestAPubAckFromBeforeASplit"),
	{"regroup: an idle subscription holds records that have moved", mqttBranches, "max(s.taken, s.from) < s.splitAt", "false"}: unitTest(
		"edge/mqttconn", "TestAnIdleSubscriptionPassesASplit"),
	{"regroup: an old branch counts for a new subscription", "internal/edge/groups/branches.go", "if !live[root] ||", "if len(live) == 0 ||"}: unitTest(
		"edge/groups", "TestABranchIsAbandoned"),
}
