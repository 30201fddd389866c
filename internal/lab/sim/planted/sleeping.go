package main

const (
	edgeListener = "internal/edge/reads/listener.go"
	edgeStem     = "internal/edge/reads/stem.go"
)

// sleepBugs leave a sleeping gateway without its command.
var sleepBugs = []bug{
	{"sleep: an edge speaks for the time before it watched", "internal/edge/reads/board.go", "bound := max(from, b.forgotten)", "bound := max(min(from, 1), b.forgotten)"},
	{"sleep: a listener that is behind is registered", edgeListener, "m.Newest <= l.after && c.now < l.due", "c.now < l.due"},
	{"sleep: a read is spared the scan that it needs", edgeStem, "newest <= r.After {\n\t\t\tc.derive(s, r.Prefix, newest)", "newest > 0 {\n\t\t\tc.derive(s, r.Prefix, 1)"},
	{"sleep: a gateway registers at two edges", "internal/gateway/listen/listen.go", "posts = 3", "posts = 2"},
}
