package main

const splitRules, splitEdge, splitBroker = "internal/replica/lineup/splits.go", "internal/edge/split.go", "internal/replica/broker/split.go"

var splitBugs = []bug{
	{"split: the parent runs what it took before the fork", splitBroker, "return b.splits.Map != nil && (", "return false && ("},
	{"split: the parent lends its log beyond the fork", "internal/replica/moving/state.go", "min(s.Applied, lineups.Branch.Op)", "s.Applied"},
	{"split: the parent writes checkpoints before the child serves", forkNode, "n.ended() || s.Branched()", "n.ended()"},
	{"split: a late replica of the child takes itself to be called off", "internal/replica/moving/fork.go", " && !a.SplitOff {", " {"},
	{"split: the child takes itself for its parent", splitBroker, "\t\tb.splits.Enter(&b.lineups, v.Lineup())\n", ""},
	{"split: an edge is not told at once", "internal/replica/split.go", "m.Map != nil && m != e.splits {", "m.Map != nil && m != e.splits && (m.Planned || n.config.Group > 0) {"},
	{"split: an edge drops the requests of moved gateways", splitEdge, "\t\tchild.takeCommand(now, &requests[i])\n", "\t\t_ = i\n"},
	{"split: an edge greets moved gateways at the parent", splitEdge, "if len(c.children) == 0 {", "if true {"},
	{"split: an idle connection stays with the parent", splitEdge, "int(conn.splits) == len(c.children)", "true"},
	{"split: a group drops its own gateways' state", "internal/replica/broker/prune.go", "return !s.KeepsKey(key) ||", "return true ||"},
	{"split: groups do not pass the map on", "internal/replica/carrier.go", "ok && known.Version() > m.Splits", "false"},
	{"split: a salvage over a hole waits for the child", "internal/ops/salvage/transplant.go", "(crosses || seam.patch != nil) && lineups.Branched()", "false"},
	{"split: a child's first entry is taken for its parent's", "internal/ops/salvage/transplant.go", "seam.Group, last+1)", "seam.Group, last)"},
}

var splitUnitBugs = map[bug][]string{
	{"split: the log's map forgets that all gateways moved", "internal/proto/wire/groupmap.go", "All: parent&movesAll != 0, ", ""}: {
		"./internal/lab/sim", "-run", "TestASplitOfAllLeavesTheFirstGroupOnlyThoseThatStay",
	},
	{"split: a child's holders name the old positions", "internal/replica/topiclog/split.go", "\t\t\th.position = renumbered[h.position]\n", ""}: {
		"./internal/replica/broker", "-run", "TestAChildDropsGatewaysPositionsAtOnceAndKeepsSharesAsTheyWere",
	},
	{"split: an MQTT client goes by the parent's clock", "internal/edge/mqttdoor/door.go", "group, m := c.core().Group().Index,", "group, m := 0,"}: {
		"./internal/edge/mqttdoor", "-run", "TestAMovedClientGoesByItsNewGroupsClockOnceThatIsKnown",
	},
	{"split: an HTTPS caller goes by the parent's clock", "internal/edge/httpsdoor/deadline.go", "c.seat.Lock()", "c.hub, c.hub.Lock()"}: {
		"./internal/edge/httpsdoor", "-run", "TestACallerThatASplitHasMovedGoesByItsNewGroupsClock",
	},
	{"split: two take their turn at once", splitRules, "planned.Version() == s.Turn.Version() || s.hasOwnTurn()", "false"}: {
		"./internal/replica/broker", "-run", "TestSplitsTakeTurns",
	},
	{"split: a gateway that chooses its group is forgotten", "internal/replica/broker/prune.go", " || a.keys.Find(key) != 0\n", "\n"}: {
		"./internal/replica/broker", "-run", "TestEachSideOfASplitDropsOnlyTheOthersGateways",
	},
	{"split: a consumer's name is taken for one that chooses its group", "internal/replica/broker/prune.go", "o.anchors.keys.At(ref).chooses ||", "true ||"}: {
		"./internal/replica/broker", "-run", "TestASplitLeavesEveryTableToItsOwner",
	},
	{"split: a kept gateway loses its further MQTT sessions", "internal/replica/broker/prune.go", "return s.Keeps(key)", "return false"}: {
		"./internal/replica/broker", "-run", "TestASplitLeavesEveryTableToItsOwner",
	},
	{"split: one that last wrote in format 4 is forgotten", "internal/replica/broker/prune.go", "used <= a.since || ", ""}: {
		"./internal/replica/broker", "-run", "TestEachSideOfASplitDropsOnlyTheOthersGateways",
	},
	{"split: an MQTT session expires in both groups", "internal/replica/mqttsessions/expiry.go", "if host.Disowns(s.term.owner, s.term.gateway) {", "if false {"}: {
		"./internal/replica/broker", "-run", "TestAMovedMQTTSessionDoesNotExpireInItsOldGroup",
	},
}
