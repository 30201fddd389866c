package speedsim

import (
	"fmt"
	"io"
	"math"
	"slices"
	"strings"
	"text/tabwriter"
	"time"

	"corvale.example/harrowgate/internal/lab/scenario"
)

// A Report says what happened in a run. Its rates are divided by the scale, so that they
// are those of the full-sized cluster.
type Report struct {
	Machines   []string // a description of each replica's
	Changes    []Change
	Takeovers  []float64 // the times at which another replica was found to lead
	Seconds    []Second
	Groups     []Group
	CatchUps   []CatchUp
	Violations []Violation

	warmup int // seconds
}

// A Change is the start or the end of an action on a replica or an edge.
type Change struct {
	At   float64
	What string
}

// A Second is one second of a run.
type Second struct {
	From    int
	Primary int // at its end
	// These are writes a second. Capacity is what the best quorum could have carried of
	// such writes, and Wanted is as much of that as the gateways had waiting.
	Offered, Carried, Capacity, Wanted float64
	// Calm says that the model has had room to spare, and no backlog, for some seconds.
	Calm bool
	// Settling says that a machine has just changed, so nothing is required yet.
	Settling bool
	// LogBytes is how much the log grew for each write that was carried. Repeats add to it.
	LogBytes float64
	Sent     []float64 // bytes, by replica
	Consumed []float64 // records, by consumer

	loads []float64 // by group: the share of the capacity that it offered
}

// A Group is the waits of one group's writes, from falling due to their acknowledgement.
type Group struct {
	Name     string
	Priority bool
	// Steady says that the scenario never makes it offer more than usual.
	Steady bool
	// Usual is the p99 between the warm-up and the first disturbance, and at least what its links take.
	Usual time.Duration

	restsFrom float64           // the time from which the scenario no longer acts on it
	waits     [][]time.Duration // by the second in which they fell due; each is sorted
}

// A CatchUp is a time for which a running replica was behind, if that was a second or more.
type CatchUp struct {
	Replica int
	// These are seconds. From is when it could first gain ground, and Allowed is how long the model took.
	From, Took, Allowed float64
	Unfinished          bool // the run ended first
}

// P99 returns the p99 wait of the writes that fell due from one second up to another.
func (g *Group) P99(from, to int) time.Duration {
	all := slices.Concat(g.waits[from:min(to, len(g.waits))]...)
	if len(all) == 0 {
		return 0
	}
	slices.Sort(all)
	return all[int(math.Ceil(0.99*float64(len(all))))-1]
}

// Worst returns the highest p99 of any 10 s after the warm-up, and when those began.
func (r *Report) Worst(g *Group) (p99 time.Duration, from int) {
	for s := r.warmup; s == r.warmup || s < len(r.Seconds); s += 10 {
		if p := g.P99(s, s+10); p > p99 {
			p99, from = p, s
		}
	}
	return p99, from
}

func (m *meter) report() *Report {
	m.countUnfinished()
	s := m.w.scenario
	r := &Report{Changes: m.changes, Takeovers: m.takeovers, warmup: int(math.Ceil(s.Warmup))}
	for _, h := range m.w.replicas {
		r.Machines = append(r.Machines, fmt.Sprintf("link %.0f MB/s, disk %.0f MB/s, processor %.2f", h.link/m.w.scale/1e6, h.disk/m.w.scale/1e6, h.speed))
	}
	backlogged := m.replayModel(r)
	r.CatchUps = m.followLaggards(backlogged)
	disturbed := r.warmup
	for disturbed < len(r.Seconds) && !disturbs(s, disturbed) && r.Seconds[disturbed].Calm == r.Seconds[r.warmup].Calm {
		disturbed++
	}
	for i, g := range m.groups {
		for _, waits := range g.waits {
			slices.Sort(waits)
		}
		group := Group{Name: g.group.Name, Priority: g.group.Command, Steady: steady(s, i), waits: g.waits}
		group.restsFrom = restsFrom(s, i)
		group.Usual = max(group.P99(r.warmup, disturbed), scenario.Seconds(s.LinksAlone(i)))
		r.Groups = append(r.Groups, group)
	}
	r.judge()
	return r
}

// disturbs reports whether an event has begun by the time that the writes of a second are answered.
func disturbs(s *scenario.Scenario, second int) bool {
	return slices.ContainsFunc(s.Events, func(e scenario.Event) bool { return e.At.Hi > 0 && e.At.Lo < float64(second)+1.5 })
}

func restsFrom(s *scenario.Scenario, group int) (seconds float64) {
	for _, e := range s.Events {
		switch {
		case e.On != scenario.OnGroup || e.Index != group:
		case e.Every > 0:
			return math.Inf(1)
		default:
			seconds = max(seconds, e.At.Hi+e.Length.Hi)
		}
	}
	return seconds
}

func steady(s *scenario.Scenario, group int) bool {
	g := &s.Groups[group]
	acted := slices.ContainsFunc(s.Events, func(e scenario.Event) bool { return e.On == scenario.OnGroup && e.Index == group })
	return !acted && g.Start.Hi <= s.Warmup && g.Backlog.Hi == 0 && (!g.Periodic || g.Spread == g.Interval)
}

// Print writes the report for a person.
func (r *Report) Print(out io.Writer) {
	for i, m := range r.Machines {
		fmt.Fprintf(out, "replica %d: %s\n", i, m)
	}
	fmt.Fprintln(out, "\nRates are thousands of writes a second, and waits are the p99 in ms of the writes due in that second.")
	t := tabwriter.NewWriter(out, 0, 0, 2, ' ', tabwriter.AlignRight)
	fmt.Fprint(t, "s\tprimary\toffered\tcarried\tpossible\t")
	for _, g := range r.Groups {
		fmt.Fprintf(t, "%s\t", g.Name)
	}
	fmt.Fprintln(t, "log B/write\tMB/s sent by each\tread\t")
	for i, s := range r.Seconds {
		fmt.Fprintf(t, "%d\t%d\t%.0f\t%.0f\t%.0f\t", i, s.Primary, s.Offered/1e3, s.Carried/1e3, s.Capacity/1e3)
		for g := range r.Groups {
			fmt.Fprintf(t, "%s\t", millis(r.Groups[g].P99(i, i+1)))
		}
		fmt.Fprintf(t, "%.0f\t%s\t%s\t", s.LogBytes, list(s.Sent, 1e6), list(s.Consumed, 1e3))
		for _, c := range r.Changes {
			if int(c.At) == i {
				fmt.Fprintf(t, "  %s;", c.What)
			}
		}
		fmt.Fprintln(t)
	}
	_ = t.Flush() // as with Fprintf, a reader that has gone is not told
	fmt.Fprintln(out)
	r.PrintSummary(out)
}

// PrintSummary writes each group's worst wait, how replicas caught up, and the violations.
func (r *Report) PrintSummary(out io.Writer) {
	for i := range r.Groups {
		g := &r.Groups[i]
		worst, from := r.Worst(g)
		fmt.Fprintf(out, "%s: p99 usually %s ms, and %s ms in the worst 10 s, from %d s\n", g.Name, millis(g.Usual), millis(worst), from)
	}
	if carried, share := r.Overload(); carried > 0 {
		fmt.Fprintf(out, "while writes queued: %.0f writes/s carried, %.0f%% of what was possible\n", carried, 100*share)
	}
	if len(r.Takeovers) > 0 {
		fmt.Fprintf(out, "the primary changed at %.1f s\n", r.Takeovers)
	}
	for _, c := range r.CatchUps {
		fmt.Fprintln(out, c.String())
	}
	for _, v := range r.Violations {
		fmt.Fprintln(out, "VIOLATED", v.String())
	}
}

// Overload returns the mean rate of the seconds in which gateways had more to send than the
// machines could carry, and that rate's share of what they could.
func (r *Report) Overload() (carried, share float64) {
	var possible, seconds float64
	for _, s := range r.Seconds[min(r.warmup, len(r.Seconds)):] {
		if !s.Settling && s.Wanted >= 0.99*s.Capacity && s.Capacity > 0 {
			carried, possible, seconds = carried+s.Carried, possible+s.Capacity, seconds+1
		}
	}
	if seconds == 0 {
		return 0, 0
	}
	return carried / seconds, carried / possible
}

func (c CatchUp) String() string {
	verb := "caught up in"
	if c.Unfinished {
		verb = "had not caught up after"
	}
	return fmt.Sprintf("replica %d %s %.1f s, from %.1f s; the model took %.1f s", c.Replica, verb, c.Took, c.From, c.Allowed)
}

func millis(d time.Duration) string {
	if d == never {
		return "failed"
	}
	return fmt.Sprint(d.Milliseconds())
}

func list(values []float64, unit float64) string {
	var parts []string
	for _, v := range values {
		parts = append(parts, fmt.Sprintf("%3.0f", v/unit))
	}
	return strings.Join(parts, " ")
}
