// Package drill runs a scenario against a cluster. A run has one observer and any number of
// shards, which share nothing but the scenario and a start time, and each leave a record.
// Run plays all the parts on one machine; Shard, Observe and Witness play one each.
package drill

import (
	"context"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/prometheus/procfs"

	"corvale.example/harrowgate/internal/lab/drill/audit"
	"corvale.example/harrowgate/internal/lab/drill/fleet"
	"corvale.example/harrowgate/internal/lab/drill/link"
	"corvale.example/harrowgate/internal/lab/drill/observe"
	"corvale.example/harrowgate/internal/lab/drill/record"
	"corvale.example/harrowgate/internal/lab/scenario"
	"corvale.example/harrowgate/internal/ops/config"
	"corvale.example/harrowgate/internal/ops/folders"
	"corvale.example/harrowgate/internal/proto/pki"
	"corvale.example/harrowgate/internal/proto/wire"
	"corvale.example/harrowgate/scenarios"
)

const (
	// latestStart is how late a shard may be ready. It catches up, and the report shows the delay.
	latestStart = 30 * time.Second
	// linger is how long an observer goes on after the last write, in case one is run again.
	linger = 10 * time.Second
)

// Plan is a scenario with its overrides.
type Plan struct {
	*scenario.Scenario
	run record.Run
}

// Drawn names the scenario that is drawn from the seed in the overrides.
const Drawn = scenario.Drawn

// drawnRamp gives a whole fleet the seconds that it needs for its first handshakes.
const drawnRamp = 18

// scenarioText returns a scenario's file.
func scenarioText(name string, overrides scenario.Overrides) ([]byte, error) {
	switch {
	case name == Drawn && overrides.Seed == nil:
		return nil, fmt.Errorf("the scenario %q needs a seed to draw it from: give --seed", Drawn)
	case name == Drawn:
		return scenario.Compose(*overrides.Seed, scenario.Composition{RateScale: overrides.Scale, Ramp: drawnRamp}), nil
	case slices.Contains(scenarios.Names(), name):
		return fs.ReadFile(scenarios.Files, name+".toml")
	}
	text, err := os.ReadFile(name)
	if err != nil {
		return nil, fmt.Errorf("%w\nThe built-in scenarios are: %s, and %s", err, strings.Join(scenarios.Names(), ", "), Drawn)
	}
	return text, nil
}

// Text returns the scenario's file, before any overrides.
func (p *Plan) Text() string { return p.run.Text }

// NewPlan reads a scenario: a file, the name of a built-in one, or Drawn.
func NewPlan(name string, overrides scenario.Overrides) (*Plan, error) {
	text, err := scenarioText(name, overrides)
	if err != nil {
		return nil, err
	}
	p := &Plan{run: record.Run{Name: filepath.Base(name), Text: string(text), Overrides: overrides}}
	if p.Scenario, err = p.run.Scenario(); err == nil {
		err = p.check()
	}
	if err != nil {
		return nil, fmt.Errorf("scenario %s: %w", name, err)
	}
	return p, nil
}

// check refuses what the format allows and the cluster does not.
func (p *Plan) check() error {
	if p.TableCap > config.MaxSessions {
		return fmt.Errorf("table_cap is %d, and a cluster has at most %d slots: pass --table-cap", p.TableCap, config.MaxSessions)
	}
	if p.Warm && scenario.Seconds(p.Duration+p.Drain) > fleet.LongestWarmRun {
		return fmt.Errorf("duration and drain come to %g s, and a warm run can last %.0f s", p.Duration+p.Drain, fleet.LongestWarmRun.Seconds())
	}
	if err := p.checkSplits(); err != nil {
		return err
	}
	for _, g := range p.Groups {
		if err := pki.CheckName(fmt.Sprintf("%s%s-%d", scenario.Root, g.Name, g.Count)); err != nil {
			return fmt.Errorf("group %q cannot give its name to credentials: %w", g.Name, err)
		}
		for _, size := range g.Payload {
			if size.Hi > wire.MaxPayload {
				return fmt.Errorf("group %q has payloads of up to %.0f bytes, and the limit is %d", g.Name, size.Hi, wire.MaxPayload)
			}
		}
	}
	return nil
}

// clusterEvents are the events on replicas and edges that begin in time.
func (p *Plan) clusterEvents() []scenario.Event {
	return slices.DeleteFunc(slices.Clone(p.Events), func(e scenario.Event) bool { return !e.OnCluster() || e.At.Lo >= p.Duration })
}

// outsideFaults lists the events that a drill leaves to others when the cluster is not its own.
func (p *Plan) outsideFaults(promised bool) ([]record.Fault, error) {
	var faults []record.Fault
	for _, e := range p.clusterEvents() {
		if e.Action == scenario.Split {
			return nil, fmt.Errorf("the scenario has a split at %g s, which the drill can follow only in a cluster of its own", e.At.Lo)
		}
		if !promised {
			return nil, fmt.Errorf("the scenario has a %s at %g s, which the drill can do only to a cluster of its own; "+
				"to do it yourself, pass --outside-faults", e.Action, e.At.Lo)
		}
		f := p.fault(&e, strings.Join(e.Selectors, ", "))
		f.Outside = true
		faults = append(faults, f)
	}
	return faults, nil
}

func (p *Plan) record(cluster config.Cluster, start time.Time) *record.Record {
	r := &record.Record{Run: p.run, Ended: time.Since(start)}
	r.Run.Cluster, r.Run.Start = cluster.ID.String(), start.UTC().Round(0)
	return r
}

// steady gives start a reading of the monotonic clock, so that a jump of the wall clock does not move the run.
func steady(start time.Time) time.Time {
	now := time.Now()
	return now.Add(start.Round(0).Sub(now))
}

// Shard runs one shard against a running cluster. It asks for the start time once its credentials are issued,
// and in a warm run once its gateways have made their earlier writes, which they go on with until warmBy at the latest.
func Shard(ctx context.Context, p *Plan, cluster config.Cluster, index, of int, warmBy time.Time, ready func() (time.Time, error)) (*record.Record, error) {
	need, room := fleet.Sockets(p.Scenario, index, of), socketsPerProcess()
	if need > room {
		return nil, fmt.Errorf("shard %d of %d needs about %d sockets, and the open-file limit leaves it %d: use more shards", index, of, need, room)
	}
	authority, err := cluster.Authority()
	if err != nil {
		return nil, err
	}
	shard, err := fleet.New(p.Scenario, index, of, authority, cluster.BinaryAddresses(), p.lastMap(cluster))
	if err != nil {
		return nil, err
	}
	if p.Warm {
		var links []string
		for _, replica := range cluster.Replicas[:cluster.GroupSize()] {
			links = append(links, replica.Link)
		}
		secret, err := folders.TicketKey(cluster)
		if err != nil {
			return nil, err
		}
		if err := shard.Warm(ctx, links, secret, room-need, warmBy.Add(-fleet.EarlierGrace)); err != nil {
			return nil, err
		}
	}
	start, err := ready()
	if err != nil {
		return nil, err
	}
	start = steady(start)
	if late := time.Since(start); late > latestStart {
		return nil, fmt.Errorf("the start time passed %v ago", late.Round(time.Second))
	}
	before := cpuTime()
	result, err := shard.Run(ctx, start)
	if err != nil {
		return nil, err
	}
	r := p.record(cluster, start)
	r.Shard, result.CPU, result.PeakBytes = result, cpuTime()-before, peakMemory()
	return r, nil
}

// Observe watches a run whose shards are elsewhere. It ends soon after every write of the
// scenario has a record, or else after the drain. It watches one replication group, or AllGroups.
func Observe(ctx context.Context, p *Plan, cluster config.Cluster, group int, start time.Time, outsideFaults, witnesses bool, progress io.Writer) (*record.Record, error) {
	faults, err := p.outsideFaults(outsideFaults)
	if err != nil {
		return nil, err
	}
	start = steady(start)
	watching, err := newObservers(ctx, p, cluster, group)
	if err != nil {
		return nil, err
	}
	defer watching.close()
	for i := 0; witnesses && i < len(watching); i++ {
		if err := watching[i].LeaveToWitnesses(ctx, start); err != nil {
			return nil, err
		}
	}
	if late := time.Since(start); late > 0 {
		return nil, fmt.Errorf("the start time passed %v ago, and the observer has to be ready before it", late.Round(time.Millisecond))
	}
	for _, o := range watching {
		o.Start(ctx, start)
	}
	defer showProgress(progress, p, watching, start)()
	var writes uint64
	logs := cluster.Map()
	for d := range p.Devices(0, 1) {
		if group == AllGroups || group == wire.Owner(logs, fleet.CredentialName(p.Scenario, d.ID, logs.Count())) {
			writes += d.Writes()
		}
	}
	err = link.Sleep(ctx, scenario.Seconds(p.Duration)-time.Since(start))
	for err == nil && watching.progress().Records < writes && time.Since(start) < scenario.Seconds(p.Duration+p.Drain) {
		err = link.Sleep(ctx, 100*time.Millisecond)
	}
	if err := link.Sleep(ctx, linger); err != nil {
		return nil, err
	}
	r := p.record(cluster, start)
	watching.finish(r, func(_ int, o *observe.Observer) *record.Observer {
		result := o.Finish(ctx, o.Unreachable())
		result.Faults = faults
		audit.Thin(result, p.Scenario, audit.MarkBudget)
		return result
	})
	return r, ctx.Err()
}

// Witness reads one replica for an observer that leaves that to witnesses. It ends soon after the observer.
func Witness(ctx context.Context, p *Plan, cluster config.Cluster, replica int, start time.Time, progress io.Writer) (*record.Record, error) {
	result, err := observe.Witness(ctx, p.Scenario, cluster, replica, steady(start), progress)
	if err != nil {
		return nil, err
	}
	r := p.record(cluster, start)
	r.Witness = result
	return r, nil
}

func cpuTime() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // it fails only on bad arguments
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// peakMemory is the most that this process has had resident, or 0 on other systems than Linux.
func peakMemory() uint64 {
	self, err := procfs.Self()
	if err != nil {
		return 0
	}
	status, _ := self.NewStatus()
	return status.VmHWM
}

// socketsPerProcess is the open-file limit, less room for other files and for connections being replaced.
func socketsPerProcess() int {
	var limit syscall.Rlimit
	_ = syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit) // it fails only on bad arguments
	return int(min(limit.Cur, 1<<20) * 9 / 10)
}
