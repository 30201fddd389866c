package test

import (
	"cmp"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"corvale.example/harrowgate/internal/lab/local"
	"corvale.example/harrowgate/internal/proto/pki"
)

const (
	maxStagger = 400 * time.Millisecond // between the beginnings of a round's faults
	maxHold    = 900 * time.Millisecond // between one fault's steps
	// Now and then a step waits longer than the timeouts of links and handshakes.
	longHold, longHoldOdds = 3500 * time.Millisecond, 20
)

// A round is one or two overlapping faults on different nodes and, now and
// then, a crash of the whole cluster in their midst. All its draws come first,
// so a seed fixes the schedule whatever the cluster does.
type round struct {
	*cluster
	rng   *rand.Rand
	names []string
	steps []step

	successors []*pki.Credential // replacements whose predecessors are yet to be revoked
}

type step struct {
	at   time.Duration
	name string
	do   func() error
}

type action = func() error

// fault gives the steps that harm a replica and mend it. A crash of the whole
// cluster may come between any two, so none assumes that the replica is up or down.
type fault struct {
	name  string
	steps func(*round, *local.Replica) []action
}

var replicaFaults = []fault{
	{"kill", func(_ *round, r *local.Replica) []action { return []action{r.Kill, reboot(r.Node)} }},
	{"power_loss", func(_ *round, r *local.Replica) []action { return []action{r.PowerLoss, reboot(r.Node)} }},
	{"restart", func(_ *round, r *local.Replica) []action { return []action{r.Stop, reboot(r.Node)} }},
	{"pause", func(_ *round, r *local.Replica) []action { return []action{r.Pause, r.Resume} }},
	{"partition", func(o *round, r *local.Replica) []action {
		return cutFor(func() (action, error) { return o.Partition(r.Index) })
	}},
	{"deafen", func(o *round, r *local.Replica) []action {
		return cutFor(func() (action, error) { return o.Deafen(r.Index) })
	}},
	{"sever", func(o *round, r *local.Replica) []action {
		other := (r.Index + 1 + o.rng.IntN(len(o.Replicas)-1)) % len(o.Replicas)
		return cutFor(func() (action, error) { return o.Sever(r.Index, other) })
	}},
	{"mute_edges", func(_ *round, r *local.Replica) []action { return onAndOff(r.MuteEdges) }},
	{"cut_edges", func(_ *round, r *local.Replica) []action { return onAndOff(r.CutEdges) }},
	{"stall_disk", func(_ *round, r *local.Replica) []action { return onAndOff(r.StallDisk) }},
	{"full_disk", func(_ *round, r *local.Replica) []action { return onAndOff(r.FillDisk) }},
	{"failed_sync", func(_ *round, r *local.Replica) []action { return []action{r.FailSync, reboot(r.Node)} }},
	{"wipe", func(o *round, r *local.Replica) []action { return []action{r.Kill, o.replace(r)} }},
	{"wipe_then_power_loss", func(o *round, r *local.Replica) []action {
		rebuilding := time.Duration(o.rng.Int64N(int64(maxStagger)))
		return []action{r.Kill, inOrder(o.replace(r), func() error { time.Sleep(rebuilding); return r.PowerLoss() }), reboot(r.Node)}
	}},
	{"old_disk", func(_ *round, r *local.Replica) []action {
		var old local.DiskCopy
		take := func() (err error) { old, err = r.CopyDisk(); return err }
		return []action{take, r.Kill, inOrder(r.Kill, func() error { return r.RestoreDisk(old) }, r.Start)}
	}},
	{"bit_flips", func(o *round, r *local.Replica) []action {
		seed, bits := o.rng.Uint64(), 1+o.rng.IntN(8)
		return []action{r.Kill, inOrder(r.Kill, func() error { return flip(r, seed, bits) }, r.Start)}
	}},
	{"bit_flips_while_running", func(o *round, r *local.Replica) []action {
		seed, bits := o.rng.Uint64(), 1+o.rng.IntN(8)
		// The restart brings the damage to light, so that it cannot pile up unseen on a third disk.
		return []action{func() error { return flip(r, seed, bits) }, nothing, reboot(r.Node)}
	}},
}

var edgeFaults = []struct {
	name  string
	steps func(*local.Node) []action
}{
	{"edge_kill", func(e *local.Node) []action { return []action{e.Kill, e.Start} }},
	{"edge_restart", func(e *local.Node) []action { return []action{e.Stop, e.Start} }},
	{"edge_pause", func(e *local.Node) []action { return []action{e.Pause, e.Resume} }},
}

func (c *cluster) crashAll(crash func(*local.Replica) error) []action {
	return []action{
		func() error { return c.EachReplica(crash) },
		func() error { return c.EachReplica(func(r *local.Replica) error { return reboot(r.Node)() }) },
	}
}

func nothing() error { return nil }

func reboot(n *local.Node) action { return inOrder(n.Kill, n.Start) }

func inOrder(actions ...action) action {
	return func() error {
		for _, do := range actions {
			if err := do(); err != nil {
				return err
			}
		}
		return nil
	}
}

func onAndOff(set func(bool) error) []action {
	return []action{func() error { return set(true) }, func() error { return set(false) }}
}

func cutFor(cut func() (action, error)) []action {
	var heal action
	return []action{func() (err error) { heal, err = cut(); return err }, func() error { return heal() }}
}

func (o *round) replace(r *local.Replica) action {
	return inOrder(r.Kill, func() error {
		successor, err := r.StartSuccessor()
		o.successors = append(o.successors, successor)
		return err
	})
}

// drawRound draws at most the given number of faults.
func (c *cluster) drawRound(rng *rand.Rand, most int) *round {
	o := &round{cluster: c, rng: rng}
	primary, _ := c.roles()
	// Targets are drawn by distance from the primary, which is hit most often.
	distances := rng.Perm(len(c.Replicas))
	if rng.IntN(2) == 0 {
		distances = append([]int{0}, slices.DeleteFunc(distances, func(d int) bool { return d == 0 })...)
	}
	tolerated := len(c.Replicas) / 2
	for i, distance := range distances[:min(most, tolerated, 1+rng.IntN(4))] {
		if edge := c.Edges[i]; rng.IntN(8) == 0 {
			f := edgeFaults[rng.IntN(len(edgeFaults))]
			o.add(f.name, edge.Name, f.steps(edge))
			continue
		}
		f, r := replicaFaults[rng.IntN(len(replicaFaults))], c.Replicas[(primary.Index+distance)%len(c.Replicas)]
		o.add(f.name, r.Name, f.steps(o, r))
	}
	if len(o.names) < most && rng.IntN(5) == 0 {
		name, crash := "kill_all", (*local.Replica).Kill
		if rng.IntN(3) > 0 {
			name, crash = "power_loss_all", (*local.Replica).PowerLoss
		}
		// It begins a step late, so that it may fall into another fault's recovery.
		o.add(name, "all", append([]action{nothing}, c.crashAll(crash)...))
	}
	slices.SortStableFunc(o.steps, func(a, b step) int { return cmp.Compare(a.at, b.at) })
	return o
}

func (o *round) add(name, target string, actions []action) {
	o.names = append(o.names, name)
	at := time.Duration(o.rng.Int64N(int64(maxStagger)))
	for i, do := range actions {
		o.steps = append(o.steps, step{at, fmt.Sprintf("%s %s, step %d of %d", name, target, i+1, len(actions)), do})
		at += time.Duration(o.rng.Int64N(int64(maxHold)))
		if o.rng.IntN(longHoldOdds) == 0 {
			at += longHold
		}
	}
}

// run performs the round, and returns once the cluster is whole again.
func (o *round) run(diary func(string)) {
	o.t.Helper()
	began := time.Now()
	for _, s := range o.steps {
		time.Sleep(time.Until(began.Add(s.at)))
		diary(s.name)
		if err := s.do(); err != nil {
			o.must(errors.Join(errors.New(s.name), err))
		}
	}
	for _, successor := range o.successors {
		o.must(o.Admin.Supersede(o.ctx(), successor))
	}
	o.ready()
}
