package report

import (
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"
	"text/tabwriter"

	"golang.org/x/text/language"
	"golang.org/x/text/message"
)

// maxFaultLines keeps a summary short when a run has many faults.
const maxFaultLines = 8

var english = message.NewPrinter(language.English)

func number[T int | uint64 | float64](n T) string {
	return english.Sprintf("%d", int64(math.Round(float64(n))))
}

func (m Millis) String() string {
	switch {
	case m.infinite():
		return "never"
	case m >= 1000:
		return fmt.Sprintf("%.2f s", m/1000)
	case m >= 10:
		return fmt.Sprintf("%.0f ms", float64(m))
	}
	return fmt.Sprintf("%.1f ms", float64(m))
}

// Title names the scenario and every override.
func (r *Report) Title() string {
	title, o := r.Scenario, r.Overrides
	if o.Scale != 0 {
		title += fmt.Sprintf(", scale %g", o.Scale)
	}
	if o.TableCap != 0 {
		title += fmt.Sprintf(", table cap %d", o.TableCap)
	}
	if o.Seed != nil {
		title += fmt.Sprintf(", seed %d", *o.Seed)
	}
	if o.IdealLinks {
		title += ", ideal links"
	}
	if o.Warm {
		title += ", warm"
	}
	return title
}

// Setting says what ran.
func (r *Report) Setting() string {
	return fmt.Sprintf("%s gateways, %s slots, %d replicas, %g s", number(r.Gateways), number(r.Table.Cap), r.Replicas, r.Duration)
}

// Fact is one labelled line of the summary.
type Fact struct{ Label, Text string }

// Facts are the figures of the whole run, with at most so many faults.
func (r *Report) Facts(faults int) []Fact {
	w := r.Writes
	facts := []Fact{
		{"Writes", fmt.Sprintf("%s acknowledged, %s rejected, %s unknown, %s abandoned, %s pending",
			number(w.Acknowledged), number(w.Rejected), number(w.Unknown), number(w.Abandoned), number(w.Pending))},
		{"Rate", fmt.Sprintf("%s writes/s, %.2f messages each; longest gap %v, at %.1f s",
			number(r.ArrivedPerSecond), r.MessagesPerWrite, r.LongestGap, r.LongestGapAt)},
		{"Table", fmt.Sprintf("peak %s of %s; %s registrations, %s refusals, %s evictions, %s ends checked against the lease",
			number(r.Table.Peak), number(r.Table.Cap), number(r.Table.Registrations), number(r.Table.Refusals), number(r.Table.Evictions),
			number(r.Table.EndsChecked))},
	}
	var peaks []string
	for _, p := range r.Processes[:min(r.Replicas, len(r.Processes))] {
		if p.PeakBytes > 0 {
			peaks = append(peaks, number(p.PeakBytes>>20))
		}
	}
	if len(peaks) > 0 {
		facts = append(facts, Fact{"Memory", fmt.Sprintf("the replicas peaked at %s MiB", strings.Join(peaks, " / "))})
	}
	var lags []string
	for _, lag := range r.WorstLag {
		lags = append(lags, lag.String())
	}
	if len(lags) > 0 {
		facts = append(facts, Fact{"Lag", "while serving, the replicas trailed by at most " + strings.Join(lags, " / ")})
	}
	for _, name := range slices.Sorted(maps.Keys(r.Groups)) {
		if g := r.Groups[name]; g.ReturnFirstAck != nil {
			facts = append(facts, Fact{"Returns", fmt.Sprintf("%s: first acknowledgement p99 %v, worst %v; backlog p99 %v",
				name, g.ReturnFirstAck.P99, g.ReturnFirstAck.Max, g.ReturnBacklog.P99)})
		}
	}
	for _, name := range slices.Sorted(maps.Keys(r.Consumers)) {
		c := r.Consumers[name]
		facts = append(facts, Fact{"Consumer", fmt.Sprintf("%s: %s records, lag p99 %v", name, number(c.Records), c.Lag.P99)})
	}
	facts = append(facts, r.listenerFacts()...)
	facts = append(facts, r.orderFacts()...)
	for i, f := range r.Faults {
		if i == faults {
			facts = append(facts, Fact{"Fault", fmt.Sprintf("and %d more", len(r.Faults)-i)})
			break
		}
		text := fmt.Sprintf("%s at %.1f s", f.What, f.At)
		if f.Forever {
			text += ", for good"
		} else if f.Until > f.At {
			text += fmt.Sprintf(", until %.1f s", f.Until)
		}
		if f.Outside {
			text += " (from outside)"
		}
		facts = append(facts, Fact{"Fault", text})
	}
	facts = append(facts, Fact{"Drill", fmt.Sprintf("behind its schedule by p99 %v, worst %v", r.Runner.Behind.P99, r.Runner.Behind.Max)})
	facts = append(facts, r.runnerFacts()...)
	for _, note := range r.Notes {
		facts = append(facts, Fact{"Note", note})
	}
	return facts
}

// runnerFacts say how a warm fleet was played, and what that cost.
func (r *Report) runnerFacts() []Fact {
	run := &r.Runner
	if run.Warm == nil {
		return nil
	}
	perWrite := func(seconds float64) float64 { return 1e6 * seconds / float64(max(1, r.Writes.Acknowledged)) }
	return []Fact{
		{"Warm", fmt.Sprintf("%s whole clients; of the other %s gateways, %s had written before, and at most %s were awake at once",
			number(r.Gateways-run.Warm.Gateways), number(run.Warm.Gateways), number(run.Warm.Written), number(run.Warm.MostAwake))},
		{"Cost", fmt.Sprintf("%d shards took %s MiB and %.0f µs an acknowledged write; the observer %s MiB and %.0f µs",
			run.Shards, number(run.ShardPeakBytes>>20), perWrite(run.ShardCPU), number(run.ObserverPeakBytes>>20), perWrite(run.ObserverCPU))},
	}
}

// Conclusion says in a line whether the run passed.
func (r *Report) Conclusion() string {
	if len(r.Violations) > 0 {
		return "AUDIT FAILED."
	}
	compared := "replicas"
	if len(r.Unread) > 0 {
		compared = fmt.Sprintf("the %d replicas that were not lost to a fault", r.Replicas-len(r.Unread))
	}
	if !r.Passed {
		w := r.Writes
		return fmt.Sprintf("DRILL FAILED: of %s writes, %s were rejected, %s unknown and %s still pending. None was lost, doubled or out of order.",
			number(w.Acknowledged+w.Abandoned+w.failed()), number(w.Rejected), number(w.Unknown), number(w.Pending))
	}
	return fmt.Sprintf("Audit passed: %s records, none lost, doubled or out of order; %s and consumers agree.", number(r.Records), compared)
}

// Summary is the report for a terminal.
func (r *Report) Summary() string {
	var b strings.Builder
	fmt.Fprintf(&b, "%s: %s\n\n", r.Title(), r.Setting())
	table := tabwriter.NewWriter(&b, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "Ready latency\tp50\tp99\tp99.9\tmax\tworst 10 s p99\tlongest wait\tp99 of its links alone")
	for _, name := range slices.Sorted(maps.Keys(r.Groups)) {
		g := r.Groups[name]
		l := g.ReadyLatency
		fmt.Fprintf(table, "  %s\t%v\t%v\t%v\t%v\t%v\t%v\t%v\n", name, l.P50, l.P99, l.P999, l.Max, g.WorstWindowP99, g.LongestWait, g.LinksAloneP99)
	}
	_ = table.Flush() // a Builder cannot fail
	b.WriteByte('\n')
	for _, fact := range r.Facts(maxFaultLines) {
		fmt.Fprintf(&b, "%-9s %s\n", fact.Label, fact.Text)
	}
	fmt.Fprintf(&b, "\n%s\n", r.Conclusion())
	for _, v := range r.Violations {
		fmt.Fprintf(&b, "  %s: %s\n", v.Kind, number(v.Count))
		for _, example := range v.Examples {
			fmt.Fprintf(&b, "    %s\n", example)
		}
	}
	return b.String()
}
