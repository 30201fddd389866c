package httpsdoor

import (
	"time"

	"corvale.example/harrowgate/internal/edge"
	"corvale.example/harrowgate/internal/edge/hub"
	"corvale.example/harrowgate/internal/edge/reads"
	"corvale.example/harrowgate/internal/proto/wire"
)

// A gateway raises its position by a bare number, which does not say which fleet commands its program has had.
// So the edge reports to the log what the gateway's reads show of that. Commands are all in the first group.

// reportPatience is how long an answer waits for one round of reports, unless answerWait is longer.
const reportPatience = 2 * time.Second

// readsAreReported says whether that applies to the caller.
func (c *call) readsAreReported() bool { return c.identity.Role == edge.Gateway }

func (c *call) reader() uint64 { return wire.ReaderOf(wire.KeyOf(c.identity.Name)) }

// report makes the reports that an answer needs, and says whether it may be given.
func (s *source) report(a *reads.Answer) bool {
	if a.Result == wire.OK && s.from.After <= a.Head {
		return s.reportStart() && s.reportSkipped(a) && s.listing.reportLines(a)
	}
	return a.Result != wire.Truncated || s.reportStart() // that refusal gives a cursor too
}

// reportStart tells the log from which number the gateway reads on, since that can show that an earlier response arrived.
// It reports whether the answer may be given. Most reads show nothing new, and add nothing to the log.
func (s *source) reportStart() bool {
	l := s.listing
	if s.head != 0 || s.from.After == 0 || !l.readsAreReported() {
		return true
	}
	h, needless := l.layout.Set[0].Hub, make(chan bool, 1)
	report := wire.ListingNote{Reader: l.reader(), From: s.from.After}.HandOver()
	h.Core.ProbeHandOver(h.Lock(), report, func(is bool) { needless <- is })
	h.Unlock()
	return allTrue(h, needless) || l.logReports(report)
}

// reportLines tells the log which lines follow a fleet command in the response, and reports whether the answer may be given.
func (l *listing) reportLines(a *reads.Answer) bool {
	if l.identity.Role != edge.Gateway || a.Count == 0 {
		return true
	}
	var r wire.Record
	for _, data := range a.Records() {
		for err := error(nil); len(data) > 0 && err == nil; { // write meets any error
			if data, err = r.NextStamped(data); err == nil {
				l.fromCommand.Add(r.Commit, r.IsFleetCommand() && !r.Withheld())
			}
		}
	}
	return l.logLines(l.fromCommand.Lines)
}

// logLines logs a wire.ListingNote's Lines, unless the command is the only one, and reports whether they may be sent.
func (c *call) logLines(lines wire.Unhanded) bool {
	return len(lines) < 2 || c.logReports(wire.ListingNote{Reader: c.reader(), Lines: lines}.HandOver())
}

// reportSkipped tells the log which commit numbers a gateway's read passes over because of its since, and reports whether
// the answer may be given. The gateway's next raise of its position does not say that, as a client's would.
func (s *source) reportSkipped(a *reads.Answer) bool {
	l, passed := s.listing, wire.CommitRange{After: max(s.reader.After, s.skipped), Through: a.Through}
	if s.fetch.Since == 0 || l.identity.Role != edge.Gateway {
		return true
	}
	if a.Count > 0 {
		passed.Through = firstCommit(a) - 1
	}
	if !l.logSkipped(s.fetch.Prefix, wire.Unhanded{}.With(passed.After, passed.Through)) {
		return false
	}
	s.skipped = passed.Through
	return true
}

// logSkipped tells the log that a gateway's read passes over some ranges, and reports whether the log has taken that.
func (c *call) logSkipped(prefix []byte, ranges wire.Unhanded) bool {
	var reports []wire.HandOver
	for _, passed := range ranges {
		reports = append(reports, wire.SkipOver(c.reader(), prefix, passed))
	}
	return c.logReports(reports...)
}

// logReports returns false if the log needs the reports, and has not taken them all.
func (c *call) logReports(reports ...wire.HandOver) bool {
	if !c.readsAreReported() {
		return true
	}
	h, logged := c.layout.Set[0].Hub, make(chan bool, len(reports))
	now := h.Lock()
	for _, report := range reports {
		h.Core.HandOver(now, report, func(a *wire.FleetAnswer) { logged <- a.Result == wire.OK })
	}
	h.Unlock()
	return allTrue(h, logged)
}

// allTrue waits for as many of a group's answers as the channel has room for. It returns false if they are late.
func allTrue(group *hub.Hub, answers <-chan bool) bool {
	began, late := time.Now(), time.Tick(reportPatience)
	for left := cap(answers); left > 0; {
		select {
		case ok := <-answers:
			if left--; !ok {
				return false
			}
		case <-late:
			if time.Since(began) >= answerWait(group) {
				return false
			}
		}
	}
	return true
}
