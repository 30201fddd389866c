package speedsim

import (
	"errors"
	"fmt"
	"math"
	"slices"

	"corvale.example/harrowgate/internal/lab/scenario"
)

// supported lists the actions that the simulator performs.
var supported = map[scenario.TargetKind][]scenario.Action{
	scenario.OnGroup:    {scenario.Surge, scenario.Reset},
	scenario.OnReplicas: {scenario.Kill, scenario.PowerLoss, scenario.Pause, scenario.Wipe, scenario.Slow, scenario.Cap, scenario.SlowDisk},
	scenario.OnEdges:    {scenario.Kill, scenario.Pause, scenario.Slow, scenario.Cap},
	scenario.OnSite:     {scenario.Kill, scenario.PowerLoss, scenario.Pause},
}

func checkSupported(s *scenario.Scenario) error {
	if len(s.Listeners)+len(s.Orders) > 0 || slices.ContainsFunc(s.Groups, func(g scenario.Group) bool { return g.Holder }) {
		return errors.New("the simulator of speed has no listeners or holders")
	}
	for i, e := range s.Events {
		if !slices.Contains(supported[e.On], e.Action) {
			return fmt.Errorf("event %d: the simulator of speed cannot perform %q on a %s; it can perform %q", i, e.Action, e.On, supported[e.On])
		}
	}
	return nil
}

func (w *world) scheduleEvents() {
	for i := range w.scenario.Events {
		if e := &w.scenario.Events[i]; e.OnCluster() && e.At.Lo < w.scenario.Duration {
			w.at(at(e.At.Lo), func() { w.perform(e) })
		}
	}
}

// primary returns the replica that most recently began to lead.
func (w *world) primary() int {
	primary, newest := w.meter.lastPrimary, -1
	for i, r := range w.replicas {
		if s := r.node.Status(); s.IsPrimary && !r.process.dead && int(s.View) > newest {
			primary, newest = i, int(s.View)
		}
	}
	return primary
}

// A node is a replica's host or an edge's.
type node interface{ start() }

func (w *world) perform(e *scenario.Event) {
	if e.On == scenario.OnSite {
		onReplicas, onEdges := w.scenario.AtSite(e, w.primary(), len(w.replicas), len(w.edges))
		w.perform(&onReplicas)
		w.perform(&onEdges)
		return
	}
	var machines []*machine
	var nodes []node
	if e.On == scenario.OnEdges {
		for _, h := range w.edges {
			machines, nodes = append(machines, h.machine), append(nodes, h)
		}
	} else {
		for _, h := range w.replicas {
			machines, nodes = append(machines, h.machine), append(nodes, h)
		}
	}
	var busy []bool
	for _, m := range machines {
		busy = append(busy, m.actions > 0)
	}
	targets, err := e.Resolve(w.primary(), busy)
	if err != nil {
		w.failf("%s: %w", e.Action, err)
	}
	for _, i := range targets {
		m, what := machines[i], fmt.Sprintf("%s %s %d", e.Action, e.On, i)
		m.actions++
		undo := m.strike(e, nodes[i])
		w.meter.noteChange(what)
		if !math.IsInf(e.Length.Lo, 1) {
			w.after(scenario.Seconds(e.Length.Lo), func() {
				m.actions--
				undo()
				w.meter.noteChange("end of " + what)
			})
		}
	}
}

// strike begins an action on a machine, and returns what ends it.
func (m *machine) strike(e *scenario.Event, n node) (undo func()) {
	scale, p := m.w.scale, m.process
	switch e.Action {
	case scenario.Cap:
		m.linkCap, m.streamCap = float64(e.Rate)*scale, float64(e.StreamRate)*scale
		return func() { m.linkCap, m.streamCap = 0, 0 }
	case scenario.SlowDisk:
		m.diskCap = float64(e.Rate) * scale
		return func() { m.diskCap = 0 }
	case scenario.Slow:
		m.share, m.period = e.Factor, scenario.Seconds(e.Period)
		return func() { m.share = 0 }
	case scenario.Pause:
		p.paused = true
		m.closeConnections(silenceLimit)
		return p.resume
	case scenario.PowerLoss:
		m.closeConnections(silenceLimit)
	default:
		m.closeConnections(hopDelay)
	}
	p.dead = true
	if r, ok := n.(*replicaHost); ok && e.Action == scenario.Wipe {
		r.wipe()
	}
	return func() {
		if m.process.dead {
			n.start()
		}
	}
}
