package main

const keeperFile, dateFile, stampFile, timingFile = "internal/replica/clock/clock.go", "internal/replica/clock/date.go", "internal/replica/clock.go", "internal/replica/broker/timing.go"

var clockBugs = []bug{
	{"clock: a lost count is taken from the wall clocks", keeperFile, "if hasServed && k.Now().Millis() < wire.LastJump {", "if false {"},
	{"clock: a jump is told before it is committed", keeperFile, "k.origin+jump, true", "k.origin+jump, false"},
	{"clock: a count from a frozen machine is believed", keeperFile, "disputed := k.known &&", "disputed := false &&"},
	{"clock: a backup ignores a step that the primary has logged", dateFile, "if !changed ||", "if true || !changed ||"},
	{"clock: expiries take the jump", keeperFile, "k.skipped += jump", "k.skipped += 0"},
	{"clock: a new primary waits for no count", keeperFile, "hasServed && k.waited < Patience", "false"},
	{"clock: a count that has missed a jump is believed", keeperFile, "return c.Clock < log.Clock-broker.LeadTolerance || c.Skipped < log.Skipped", "return log.Clock < 0"},
	{"clock: one count that has waited is believed", "internal/replica/clock/rumour.go", "	age := ", "	if r.first == 0 {\n		return true\n	}\n	age := "},
	{"clock: slow wall clocks stretch expiries in an outage", keeperFile, "max(k.dateOrigin(now), walls.high)", "k.dateOrigin(now)"},
	{"clock: it follows wall clocks that are set", keeperFile, "	if off.Abs() <= broker.LeadTolerance {\n		k.origin -= min(max(off, -most), most)\n	}\n", "	k.origin -= off + 0*most\n"},
	{"clock: records are dated by the primary's own clock", dateFile, "	slices.Sort(origins)\n", "	origins = slices.Clip(origins[:1])\n"},
	{"clock: a replica settles on a date from readings that have waited", dateFile, "wasStale := c.ran < readingSpan &&", "wasStale := false &&"},
	{"clock: one wrong wall clock decides the date of a replica that is left alone", dateFile, "case c.anchored && !m.majority:", "case false:"},
	{"clock: a lead that has yet to be applied is forgotten", stampFile, "AppendTiming(p.buf, t.stamps.logged, wanted)", "AppendTiming(p.buf, n.applied.timing, wanted)"},
	{"clock: a deadline does not count the time without a quorum", stampFile, "sinceApplied <= quorumSeen &&", "sinceApplied >= 0 &&"},
	{"clock: the grace has no bound", stampFile, "s.grace()-wire.MaxGrace", "s.grace()-time.Hour"},
	{"clock: a write runs past its deadline", "internal/replica/dates/timing.go", "now, t := uint64(c.entry.Clock.UnixMilli()), &c.timing", "now, t := uint64(c.entry.Clock.UnixMilli())-100, &c.timing"},
	{"clock: a deadline that a jump has ended is called late", "internal/replica/dates/timing.go", "if deadline < t.countedFrom || deadline > c.furthestDeadline(now) || now >= wire.LastJump {", "if  deadline > c.furthestDeadline(now) || now >= wire.LastJump {"},
}
