package speedsim

import (
	"fmt"
	"math"
	"slices"
	"sort"
	"time"
)

// These are the limits of the three properties.
const (
	// workShare is the least part of what is possible that counts as "nearly".
	workShare = 0.8
	// Writes count as waiting only beyond demandMargin times their usual round trip.
	demandMargin = 2
	// settleTime is the seconds that the cluster has after a machine changes, or the model's backlog ends.
	settleTime = 2
	// judgedSeconds are looked at together, so that one unlucky second is no violation.
	judgedSeconds = 3

	// A wait is as usual if its p99 is within extraWait of the usual one. For priority credentials
	// it is within priorityFactor of it.
	extraWait      = 100 * ms
	priorityFactor = 1.25
	// priorityShare of the capacity is the most that priority credentials can count on.
	priorityShare = 0.25

	// A replica may take catchUpFactor times as long as the model's, and settleTime more.
	catchUpFactor = 1.3
)

// A Property is something that should hold for any load, and any faults that leave a quorum.
type Property string

// The properties, which the package's comment states.
const (
	Work       Property = "work"
	Bystanders Property = "bystanders"
	Recovery   Property = "recovery"
)

// A Violation is a time in which a property did not hold.
type Violation struct {
	Property Property
	From, To int // seconds
	Detail   string
}

func (v Violation) String() string {
	return fmt.Sprintf("%s, %d-%d s: %s", v.Property, v.From, v.To, v.Detail)
}

// Violated reports whether the run broke a property.
func (r *Report) Violated(p Property) bool {
	return slices.ContainsFunc(r.Violations, func(v Violation) bool { return v.Property == p })
}

func (r *Report) judge() {
	r.scan(Work, func(s *Second) bool { return !s.Settling }, r.lostWork)
	for i := range r.Groups {
		g := &r.Groups[i]
		if g.Steady {
			r.scan(Bystanders, func(s *Second) bool { return !s.Calm && !s.Settling && r.withinShare(s, i) }, g.slowness)
		}
		// A group that has not been seen in calm has no usual wait.
		if g.Steady || g.P99(r.warmup, r.warmup+1) > 0 {
			r.scan(Recovery, func(s *Second) bool { return s.Calm && float64(s.From) >= g.restsFrom+settleTime }, g.slowness)
		}
	}
	for _, c := range r.CatchUps {
		if c.Took > catchUpFactor*c.Allowed+settleTime {
			r.Violations = append(r.Violations, Violation{Recovery, int(c.From), int(c.From + c.Took), c.String()})
		}
	}
}

// scan applies a check to every judgedSeconds in a row that are all subject to it. The check
// returns what is wrong, or "". Failures that overlap make one violation.
func (r *Report) scan(p Property, subject func(*Second) bool, check func(from, to int) string) {
	run, open := 0, -1
	for to := r.warmup + 1; to <= len(r.Seconds); to++ {
		run++
		if !subject(&r.Seconds[to-1]) {
			run = 0
		}
		from := to - judgedSeconds
		if run < judgedSeconds || check(from, to) == "" {
			continue
		}
		if open < 0 || from > r.Violations[open].To {
			open, r.Violations = len(r.Violations), append(r.Violations, Violation{Property: p, From: from})
		}
		v := &r.Violations[open]
		v.To = to
		if check(v.From, to) != "" {
			v.Detail = check(v.From, to)
		}
	}
}

func (r *Report) lostWork(from, to int) string {
	var carried, possible float64
	for _, s := range r.Seconds[from:to] {
		carried, possible = carried+s.Carried, possible+s.Wanted
	}
	if carried >= workShare*possible {
		return ""
	}
	seconds := float64(to - from)
	return fmt.Sprintf("%.0f writes/s were carried, %.0f%% of the %.0f that were waiting and possible", carried/seconds, 100*carried/possible, possible/seconds)
}

// withinShare reports whether a steady group offers no more than it would get if the capacity
// were shared evenly among the groups that want more. All that are not steady count as wanting more.
func (r *Report) withinShare(s *Second, group int) bool {
	own := s.loads[group]
	if r.Groups[group].Priority {
		return own <= priorityShare
	}
	used := 0.0
	for i, load := range s.loads {
		switch {
		case r.Groups[i].Priority:
			used += load
		case r.Groups[i].Steady:
			used += min(load, own)
		default:
			used += own
		}
	}
	return used <= workShare
}

// slowness says how a group waited longer than usual. A small group's p99 is a few writes, which
// its link may have lost, so the count of slow writes must be beyond chance.
func (g *Group) slowness(from, to int) string {
	limit := g.Usual + extraWait
	if g.Priority {
		limit = time.Duration(priorityFactor * float64(g.Usual))
	}
	var slow, all float64
	for _, waits := range g.waits[from:to] {
		slow += float64(len(waits) - sort.Search(len(waits), func(i int) bool { return waits[i] > limit }))
		all += float64(len(waits))
	}
	if expected := all / 100; slow <= expected+3*math.Sqrt(expected)+2 {
		return ""
	}
	return fmt.Sprintf("%s had a p99 of %s ms, and usually %s", g.Name, millis(g.P99(from, to)), millis(g.Usual))
}
