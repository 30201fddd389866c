package main

const (
	fatesTable    = "internal/replica/fates/table.go"
	fatesHandOver = "internal/replica/fates/handover.go"
	edgePermits   = "internal/edge/reads/permits.go"
)

// orderBugs send a fleet command twice, deliver it when it may not be, or give it a wrong fate.
var orderBugs = []bug{
	{"orders: an edge asks for no permit", edgeExpiry, "case c.applyForPermits(r, a):", "case false:"},
	{"orders: an edge ignores a refusal", edgeExpiry, "permits[0] != wire.PermitGranted {", "permits[0] == 0 {"},
	{"orders: a permit's delay is not counted", edgePermits, "sentAt: p.askedAt,", "sentAt: now,"},
	{"orders: a named sender is ignored", "internal/replica/fates/ids.go", "return c.sender == string(call.SentBy)", "return true"},
	{"orders: a part is stored again", fatesTable, "c.stored() == c.total || c.has(p.First):", "c.stored() == c.total:"},
	{"orders: a cancelled command takes parts", fatesTable, "	case c.cancelled != 0:\n		return wire.Closed", "	case c.cancelled != 0 && c.total == 0:\n		return wire.Closed"},
	{"orders: an unconfirmed command is called cancelled", fatesTable, "case s == handed || c.salvaged:", "case c.salvaged:"},
	{"orders: a client hides that a payload ran out in it", "internal/gateway/consumer/expiry.go", "With(command-1, command)", "With(command, command)"},
	{"orders: a cancelled command is permitted", fatesHandOver, "case c.live(t.now):", "case !c.expired(t.now):"},
	{"orders: any gateway is permitted", fatesHandOver, "case p.reader(i) != r.Reader:", "case r.Reader == 0:"},
	{"orders: passing a notice counts as delivery", fatesHandOver, "		next = unknowable\n", ""},
	{"orders: an edge hides that a payload ran out in it", edgePermits, "if own.outlivesPermit(clock) {", "if false {"},
	{"orders: a restart forgets who has yet to confirm", "internal/replica/fates/snapshot.go", "if p.stages[i] == handed {", "if false {"},
	{"orders: the index lacks recipients", "internal/replica/logindex/builder.go", "previous = b.text[len(b.text)-len(topic):]", "previous = topic"},
}

const rises = "internal/replica/topiclog/rise.go"

var shortWaysTest = unitTest("replica/broker", "TestTheShortWaysOfABroadcast")

// shortWayBugs take a way that only saves time where it gives another result.
var shortWayBugs = map[bug][]string{
	{"short ways: a denied advance passes", rises, " && cmd.Denied == 0", ""}:                                                               shortWaysTest,
	{"short ways: an advance for an earlier position passes", rises, " && c.created <= cmd.Heard", ""}:                                      shortWaysTest,
	{"short ways: an ended subscription stays so", rises, "c.standing == active && ", ""}:                                                   shortWaysTest,
	{"short ways: a notice stays owed", rises, " && !c.untold", ""}:                                                                         shortWaysTest,
	{"short ways: an acceptance stays", rises, " && c.acceptance == acceptance{}", ""}:                                                      shortWaysTest,
	{"short ways: another history's number passes", rises, "!st.lineage.Skips().Holds(p.Commit) && ", ""}:                                   shortWaysTest,
	{"short ways: a repeated advance is logged", rises, "p.Commit <= c.position {", "p.Commit < c.position {"}:                              shortWaysTest,
	{"short ways: a command that ran out is confirmed", rises, "p.Commit, p.Unhanded)", "p.Commit, nil)"}:                                   shortWaysTest,
	{"short ways: an advance for a deleted position passes", rises, " && c.created <= p.Made", ""}:                                          shortWaysTest,
	{"short ways: another prefix passes", rises, " && c.prefix == string(p.Prefix)", ""}:                                                    shortWaysTest,
	{"short ways: a released record counts as retained", "internal/replica/topiclog/topics.go", "max(t.lostThrough, first-1)", "first - 1"}: shortWaysTest,
}
