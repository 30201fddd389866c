package main

const (
	kafkaCalls       = "internal/replica/broker/kafka.go"
	kafkaHeirs       = "internal/replica/topiclog/kafkaheirs.go"
	kafkaShare       = "internal/replica/offsets/share.go"
	kafkaCoordinator = "internal/edge/kafkagroups/coordinator.go"
)

// kafkaBugs let a Kafka consumer group pass records unread, lose its offsets, or hold the log for good.
var kafkaBugs = []bug{
	{"kafka: a commit needs no fetch", kafkaShare, "return gap, gap.After < gap.Through", "return gap, false"},
	{"kafka: a fetch after a jump counts for the gap", kafkaShare, "len(s.Fetched) > 0 && s.Fetched[0].After <= s.Position {", "len(s.Fetched) > 0 {"},
	{"kafka: a fetch counts as a commit", kafkaShare, "s.Newest <= max(s.Position, origin) && ", ""},
	{"kafka: an idle partition holds the log", "internal/replica/topiclog/kafka.go", "*s = s.Drift()", "_ = s"},
	{"kafka: a commit that goes back holds nothing", kafkaShare, "through < min(s.Committed, s.Quiet)", "false"},
	{"kafka: a late commit undoes a later one", kafkaShare, "if serial <= s.Serial {", "if serial == 0 {"},
	{"kafka: a new coordinator's commits are taken for late", "internal/replica/topiclog/kafka.go", "g.Shares[index].Serial = 0", "_ = index"},
	{"kafka: a replaced coordinator commits", "internal/replica/topiclog/kafka.go", "return wire.Fenced", "continue"},
	{"kafka: a checkpoint forgets fetches", "internal/replica/offsets/table.go", "s.Fetched = append(s.Fetched, Span{number(), number()})", "_ = Span{number(), number()}"},
	{"kafka: a child's position does not wait for the parent's", kafkaHeirs, "k.AwaitsParent && c.position < k.origin()", "false"},
	{"kafka: any news from the parent frees a child's position", kafkaHeirs, "item.Through < k.origin():", "item.Through == 0:"},
	{"kafka: a child's position waits for good", kafkaHeirs, "		if depends {", "		if depends && false {"},
	{"kafka: a child's position passes its own uncommitted records", kafkaHeirs, "	default:\n		return own", "	default:\n		return max(own, item.Through)"},
	{"kafka: a native reader's position in a parent counts for all gateways", kafkaHeirs, "k.made || split <= k.origin() {", "k.made || split <= k.origin() || true {"},
	{"kafka: a group goes on after a native reader whatever the child has", kafkaHeirs, "Shared(min(at, item.Through))", "Shared(at)"},
	{"kafka: a former member commits", kafkaCoordinator, "generation < 0 && (g == nil || g.state == empty)", "g.find(member) == nil"},
}
