package main

const (
	edgeListener = "internal/edge/reads/listener.go"
	edgeStem     = "internal/edge/reads/stem.go"
)

// sleepBugs leave a sleeping gateway without its command.
var sleepBugs = []bug{
	{"sleep: an edge speaks for the time before it watched", "internal/edge/reads/board.go", "max(s.from, b.forgotten)", "max(min(s.from, 1), b.forgotten)"},
	{"sleep: a gateway is given only its newest command", "internal/edge/reads/excerpt.go", "rest[0]), previous", "rest[0]), previous&0"},
	{"sleep: a gateway registers at two edges", "internal/gateway/listen/listen.go", "posts = 3", "posts = 2"},
	{"sleep: a listener that is behind is registered", edgeListener, "m.Newest <= l.after && c.now < l.due", "c.now < l.due"},
}
