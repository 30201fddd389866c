package main

const (
	healer       = "internal/replica/healing/healer.go"
	healingRules = "internal/replica/healing/rules.go"
	healingFacts = "internal/replica/healing/facts.go"
	healingNode  = "internal/replica/healing/node.go"
	healingDesk  = "internal/replica/healing/desk.go"
)

// healingBugs break the decisions by which a replica is rebuilt on a spare.
var healingBugs = []bug{
	{"healing: a replica is rebuilt without the delay", healer, "case min(m.Away, m.Unreached) < after:", "case m.Unreached < after:"},
	{"healing: a replica that edges reach is rebuilt", healer, "if onlySeatsArePresent(v, &h.facts) {", "if true {"},
	{"healing: a replica that believes no peer waits for the network", healer, "if onlySeatsArePresent(v, &h.facts) {", "if false {"},
	{"healing: a replica that is heard is never rebuilt", healer, "return v.Members[index].Idle - h.fresh[index].silence", "return 0"},
	{"healing: a spare's gains count in each new process", healer, "a.Gains > c.gains && c.restarts < mostRestarts", "a.Gains > c.gains"},
	{"healing: a replica that is heard is rebuilt at once", healer, "return v.Members[index].Idle - h.fresh[index].silence", "return 1000 * (v.Members[index].Idle - h.fresh[index].silence)"},
	{"healing: a replica's stalls add up", work, "c.idle[i], restarts.fruitless = 0, 0", "restarts.fruitless = 0"},
	{"healing: a replica whose disk hangs is present", healingNode, " && !peer.Stalled", ""},
	{"healing: a lost replica goes before a useless one", healer, "append(running, away...)", "append(away, running...)"},
	{"healing: a spare that is too small gets a seat", healer, "a.Budget != 0 && a.Budget < h.bytes", "false"},
	{"healing: a spare that gains nothing keeps its seat", healer, "if now-c.gainedAt < h.atLeastDelay(stuckAfter) {", "if true {"},
	{"healing: a spare that was stuck is chosen again", healer, "len(sound) > 0 {", "len(sound) < 0 {"},
	{"healing: a spare that is level loses its seat", "internal/replica/moving/follower.go", " || entries == 0) {", ") {"},
	{"healing: an old machine that is back is shut out", healer, "	case m.Present:\n", "	case false:\n"},
	{"healing: a seat is called off while its take-over is on its way", healer, "	if h.deciding {", "	if false {"},
	{"healing: two replicas are rebuilt at once", healer, `case hold == "" && busy:`, `case hold == "" && busy && false:`},
	{"healing: a silent spare is awaited for ever", healer, "case c.answer == nil && now-c.heardAt >= h.atLeastDelay(patience):", "case false:"},
	{"healing: a spare that another group has is awaited for ever", healer, "case !h.isOver(seat.Spare, *c.answer.Holds):", "case false:"},
	{"healing: a spare is released from a seat that is wanted", healer, " && !h.facts.Wants(spare, held)", " && spare != \"\""},
	{"healing: a spare is never released", healer, "call.Release = c.answer.Holds", "call.Release = nil"},
	{"healing: a spare that never arrives is awaited for ever", healer, "m.Present || now-f.since >= h.atLeastDelay(grace)", "m.Present"},
	{"healing: the old machine is not revoked", healingNode, "if d.Seat.Stage == Seated {", "if false {"},
	{"healing: the old machine is revoked before the copy", healingNode, "if d.Seat.Stage == Seated {", "if d.Seat.Stage != CalledOff {"},
	{"healing: a site gets three replicas", healingRules, `site != "" && there >= len(v.Members)/2`, `site != "" && there > len(v.Members)/2`},
	{"healing: a host gets two replicas", healingRules, "if i != index && c.SameMachine(m.Host, host) {", "if i < 0 {"},
	{"healing: a pause is ignored", healingRules, "case pause != nil:", "case pause != nil && false:"},
	{"healing: a pause never expires", healingFacts, "return date.Before(p.Until) && ", "return "},
	{"healing: any spare may copy the log", healingFacts, "return seat.Key == key && seat.Spare == spare && seat.Stage == Copying", "return seat.Key != key || seat.Stage == Copying"},
	{"healing: a spare takes a second seat", healingDesk, "case held == nil && c.Offer != nil:", "case c.Offer != nil && (held == nil || *held != c.Offer.Key):"},
}
