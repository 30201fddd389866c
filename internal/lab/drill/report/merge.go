package report

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"time"

	"corvale.example/harrowgate/internal/lab/drill/audit"
	"corvale.example/harrowgate/internal/lab/drill/record"
	"corvale.example/harrowgate/internal/lab/scenario"
)

// laggingRunner is the p99 lateness of the drill's own timers above which the report warns of it.
const laggingRunner = 20 * time.Millisecond

// New audits a run and merges its figures.
func New(set *record.Set) *Report {
	s, o := set.Scenario, set.Observer
	r := &Report{
		Scenario: set.Run.Name, Overrides: set.Run.Overrides, Seed: s.Seed, Start: set.Run.Start,
		Duration: s.Duration, Warmup: s.Warmup, Gateways: s.Gateways(), Replicas: len(o.Replicas), Edges: o.Edges,
		Violations: audit.Check(set), OutOfOrder: o.OutOfOrder, Unread: audit.AllUnread(set), ReplicationGroups: len(set.Logs),
		Table:  Table{Cap: s.TableCap, Peak: o.Table.Peak, Registrations: o.Table.Registrations, Evictions: o.Table.Evictions, Compared: o.Table.Compared},
		Groups: map[string]*Group{}, Consumers: map[string]Consumer{},
		Faults: append([]record.Fault{}, o.Faults...), Observed: append([]record.Change{}, o.Changes...), Processes: o.Usage,
	}
	for i := range s.Groups {
		r.mergeGroup(set, i)
		r.Records += o.Groups[i].Count
	}
	for i, c := range o.Consumers {
		figures := Consumer{MostBehind: c.MostBehind, Lag: quantiles(&c.Lag)}
		for _, source := range c.Sources {
			figures.Records += source.Count
		}
		r.Consumers[s.Consumers[i].Name] = figures
	}
	r.Listeners, r.Orders = mergeListeners(set), mergeOrders(set)
	r.listEvents(s)
	r.mergeTraffic(set)
	r.mergeTimeline(set)
	r.addGaps(set)
	r.addLags(o)
	r.addNotes(set)
	r.Passed = len(r.Violations) == 0 && r.Writes.failed() == 0
	return r
}

// listEvents gives each event on gateways or consumers the span in which it can act.
func (r *Report) listEvents(s *scenario.Scenario) {
	for _, e := range s.Events {
		if e.OnCluster() || e.At.Lo >= s.Duration {
			continue
		}
		until := min(e.At.Hi+e.Length.Hi, s.Duration)
		if e.Every > 0 {
			until = s.Duration
		}
		r.Events = append(r.Events, record.Fault{At: e.At.Lo, Until: until, What: fmt.Sprintf("%s %s", e.Action, e.Selectors[0])})
	}
}

func quantiles(h *record.Histogram) Quantiles {
	return Quantiles{h.Total(), millis(h.Quantile(0.5)), millis(h.Quantile(0.9)), millis(h.Quantile(0.99)), millis(h.Quantile(0.999)), millis(h.Quantile(1))}
}

func latencies(l *record.Latencies) Latencies {
	return Latencies{quantiles(&l.Due), quantiles(&l.Ready)}
}

func (w *Writes) add(d *record.Device) {
	w.Acknowledged += d.Writes
	for _, e := range d.Exceptions {
		w.Acknowledged -= e.Count
		switch e.Outcome {
		case record.ReplyLost:
			w.Acknowledged += e.Count
			w.ByReceipt += e.Count
		case record.Rejected:
			w.Rejected += e.Count
		case record.Abandoned:
			w.Abandoned += e.Count
		case record.Pending:
			w.Pending += e.Count
		default:
			w.Unknown += e.Count
		}
	}
}

func (r *Report) mergeGroup(set *record.Set, index int) {
	g := &Group{Gateways: set.Scenario.Groups[index].Count, Windows: []Window{}}
	r.Groups[set.Scenario.Groups[index].Name] = g
	g.LinksAloneP99 = millis(scenario.Seconds(set.Scenario.LinksAlone(index)))
	var sum record.Group
	for _, shard := range set.Shards {
		for i := range shard.Devices {
			if d := &shard.Devices[i]; d.ID.Group() == index {
				g.Writes.add(d)
				r.Writes.add(d)
			}
		}
		sum.Merge(&shard.Groups[index])
	}
	var all record.Latencies
	for i := range sum.Windows {
		all.Merge(&sum.Windows[i])
		if w := (Window{float64(i) * record.Window.Seconds(), latencies(&sum.Windows[i]), quantiles(&sum.Windows[i].Done)}); w.Latency.Count > 0 {
			g.Windows = append(g.Windows, w)
			g.WorstWindowP99 = max(g.WorstWindowP99, w.ReadyLatency.P99)
		}
	}
	g.Latencies, g.LongestWait = latencies(&all), millis(sum.LongestWait)
	if sum.FirstAck.Total() > 0 {
		g.ReturnFirstAck, g.ReturnBacklog = new(quantiles(&sum.FirstAck)), new(quantiles(&sum.Backlog))
	}
	r.AckedPerSecond += float64(all.Due.Total()-all.Due.Infinite) / (r.Duration - r.Warmup)
}

func (r *Report) mergeTraffic(set *record.Set) {
	var traffic record.Traffic
	var behind record.Histogram
	for _, shard := range set.Shards {
		traffic.Add(shard.Traffic)
		behind.Merge(&shard.Behind)
		r.Runner.ShardCPU += shard.CPU.Seconds()
		r.Runner.ShardPeakBytes += shard.PeakBytes
		if shard.Warm != nil {
			r.Runner.Warm = cmp.Or(r.Runner.Warm, new(record.Warm))
			r.Runner.Warm.Add(shard.Warm)
		}
	}
	r.Runner.ObserverPeakBytes = set.Observer.PeakBytes
	r.Runner.Shards, r.Runner.Behind, r.Runner.ObserverCPU = set.Shards[0].Of, quantiles(&behind), set.Observer.CPU.Seconds()
	r.Table.Refusals, r.Table.EndsChecked = traffic.Refusals, traffic.EndsChecked
	r.Clients = Clients{traffic.Connections, traffic.FailedDials, traffic.Datagrams, traffic.Registrations, traffic.SessionsLost, traffic.Retransmits}
	if n := float64(r.Writes.Acknowledged); n > 0 {
		r.MessagesPerWrite, r.BytesPerWrite = float64(traffic.Messages)/n, float64(traffic.Bytes)/n
	}
}

// addGaps finds the longest times for which any one log did not grow.
func (r *Report) addGaps(set *record.Set) {
	for log, o := range set.Observers() {
		// A log to which nobody writes, such as one for commands alone, does not stand still.
		idle := r.Writes.failed() == 0 && !slices.ContainsFunc(o.Groups, func(s record.Sequence) bool { return s.Count > 0 })
		if !idle {
			r.addGapsOf(set, log)
		}
	}
}

func (r *Report) addGapsOf(set *record.Set, log int) {
	var acked record.Instants
	var frontiers []record.Frontier
	for _, shard := range set.Shards {
		acked.Merge(shard.Acked)
		frontiers = append(frontiers, shard.Frontier)
		if log < len(shard.Frontiers) {
			frontiers = append(frontiers, shard.Frontiers[log])
		}
	}
	duration := scenario.Seconds(r.Duration)
	end := duration
	if r.Writes.Pending > 0 {
		end = set.ShardsEnded
	}
	acked.Merge(record.Progress(frontiers, set.ShardsEnded))
	at, gap := acked.LongestGap(scenario.Seconds(r.Warmup), duration, end)
	if millis(gap) >= r.LongestGap {
		r.LongestGap, r.LongestGapAt = millis(gap), at.Seconds()
	}
	for at, gap := range acked.Gaps(scenario.Seconds(r.Warmup), duration, end) {
		if i := int(at / time.Second); i < len(r.Timeline) {
			r.Timeline[i].Gap = max(r.Timeline[i].Gap, millis(gap))
		}
	}
}

func (r *Report) mergeTimeline(set *record.Set) {
	var sum []record.Second
	for _, shard := range set.Shards {
		record.MergeSeconds(&sum, shard.Seconds)
	}
	r.Timeline = make([]Second, len(sum))
	from := math.Ceil(r.Warmup)
	to := max(from+1, math.Floor(r.Duration))
	for i := range sum {
		r.Timeline[i] = Second{Acked: sum[i].Acked, ReadyP99: millis(sum[i].Ready.Quantile(0.99))}
		if float64(i) >= from && float64(i) < to {
			r.ArrivedPerSecond += float64(sum[i].Acked) / (to - from)
		}
	}
	for _, sample := range set.Observer.Samples {
		// A sample stands until the next, since sessions outlast an outage in which nobody answers.
		for i := max(0, int(sample.At/time.Second)); i < len(r.Timeline); i++ {
			r.Timeline[i].Sessions = sample.Sessions
		}
	}
}

func (r *Report) addLags(o *record.Observer) {
	for second, lags := range o.Lags[:min(len(o.Lags), len(r.Timeline))] {
		for replica, lag := range lags {
			if worst := record.Grow(&r.WorstLag, replica); lag == record.NotServing {
				lag = record.Forever
			} else if float64(second) >= r.Warmup {
				*worst = max(*worst, millis(lag))
			}
			r.Timeline[second].Lag = append(r.Timeline[second].Lag, millis(lag))
		}
	}
}

// addNotes says what limits the worth of the figures or of the audit.
func (r *Report) addNotes(set *record.Set) {
	note := func(format string, args ...any) { r.Notes = append(r.Notes, fmt.Sprintf(format, args...)) }
	if len(r.Unread) > 0 {
		note("Replicas %v were not read to the end.", r.Unread)
	}
	if n := audit.Uncompared(set); n > 0 {
		note("For %d gateways that missed a reply, the other replies were not compared with the records.", n)
	}
	for i, replica := range set.Observer.Replicas {
		if s := replica.Skipped; len(s) > 0 {
			note("Replica %d or its reader was away while commits from %d to %d were retired, so its copy of some or all of them was not read.",
				i, s[0][0]+1, s[len(s)-1][1])
		}
	}
	limited := slices.ContainsFunc(set.Scenario.Events, func(e scenario.Event) bool { return e.Rate+e.StreamRate > 0 })
	if scale := r.Overrides.Scale; limited && scale != 0 && r.Scenario != scenario.Drawn {
		note("The fleet was scaled by %g, and the rates of the scenario's caps were not, so they may have held nothing back, or far too much.", scale)
	}
	if late := set.ShardsEnded - set.ObserverEnded; late > 0 {
		note("A shard ran for %.1f s after the observer had stopped.", late.Seconds())
	}
	if r.Writes.Unknown > 0 {
		why := ""
		if slices.ContainsFunc(set.Scenario.Events, func(e scenario.Event) bool { return e.Action == scenario.Clone }) {
			why = " Cloned credentials can cause that."
		}
		note(`Unknown writes ran at most once, but their gateways could not learn which; they count as "never".%s`, why)
	}
	if w := r.Runner.Warm; w != nil {
		if w.Written < w.Gateways {
			note("%s gateways had no write acknowledged before the run, so the cluster may have met them first during it.", number(w.Gateways-w.Written))
		}
		if w.WokenLate > 0 {
			note("The drill had as many gateways awake as it allows, so %s times one had to wait to begin. The latencies include that.", number(w.WokenLate))
		}
		if w.DialsNotMade > 0 {
			note("The drill had no socket for %s connections that gateways wanted, and those gateways saw their dials time out.", number(w.DialsNotMade))
		}
	}
	if r.Runner.Behind.P99 > millis(laggingRunner) {
		note("The drill itself ran late (p99 %v), and the latencies include that.", r.Runner.Behind.P99)
	}
	if r.ArrivedPerSecond < 0.9*r.AckedPerSecond && r.Writes.failed() == 0 { // otherwise more fell due, and the conclusion says so
		note("The load was not carried: %s writes a second fell due, and the rest were acknowledged in the drain.", number(r.AckedPerSecond))
	}
}
