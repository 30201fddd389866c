package rig

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"corvale.example/harrowgate/internal/lab/local"
	"corvale.example/harrowgate/internal/lab/promisecheck/history"
)

// An episode is one fault and its healing.
type episode struct {
	*Breaker
	ctx   context.Context
	fault *history.Fault
	order []*local.Replica // the primary, then the backups at random
}

type step func() error

func all[T any](nodes []T, do func(T) error) step {
	return func() error { return local.Each(nodes, do) }
}

func (e *episode) run() error {
	status, err := e.Settle(e.ctx, patience)
	if err != nil {
		return err
	}
	e.order = slices.Clone(e.replicas)
	e.order[0], e.order[status.Primary] = e.order[status.Primary], e.order[0]
	backups := e.order[1:]
	e.Random.Shuffle(len(backups), func(i, j int) { backups[i], backups[j] = backups[j], backups[i] })
	for _, do := range append(faults[e.fault.Name](e), e.progress) {
		if err := do(); err != nil {
			return err
		}
	}
	return e.settle()
}

func (e *episode) settle() error {
	_, err := e.Settle(e.ctx, patience)
	return err
}

// shortName is what commands call a replica.
func shortName(r *local.Replica) string { return strings.TrimPrefix(r.Name, "replica-") }

func (e *episode) anEdge() *local.Node { return e.nodes.Edges[e.Random.IntN(len(e.nodes.Edges))] }

func (e *episode) oneOrTwo() []*local.Replica {
	return e.order[e.Random.IntN(2):][:1+e.Random.IntN(2)]
}

func (e *episode) note(what string, replicas []*local.Replica) {
	for _, r := range replicas {
		e.fault.Detail += fmt.Sprint(what, " ", r.Name, "; ")
	}
}

// perhaps returns the step, or half the time one that does nothing.
func (e *episode) perhaps(do step) step {
	if e.Random.IntN(2) == 0 {
		return do
	}
	return func() error { return nil }
}

func (e *episode) moment() error {
	Sleep(e.ctx, time.Duration(e.Random.IntN(150))*time.Millisecond)
	return e.ctx.Err()
}

// progress waits for more acknowledgements than can have been on their way, and a little longer.
func (e *episode) progress() error {
	Sleep(e.ctx, time.Duration(100+e.Random.IntN(500))*time.Millisecond)
	goal, deadline := e.Load.Acked()+100, time.Now().Add(patience)
	for e.Load.Acked() < goal {
		if !Sleep(e.ctx, 10*time.Millisecond) || time.Now().After(deadline) {
			return errors.Join(fmt.Errorf("fewer than 100 writes were acknowledged in %v", patience), e.ctx.Err())
		}
	}
	return nil
}

// hardship keeps the fault in place until every gateway has been served.
func (e *episode) hardship() error {
	ctx, cancel := context.WithTimeout(e.ctx, patience)
	defer cancel()
	from := e.Log.Now()
	e.Load.AwaitEveryone(ctx)
	e.fault.Hardship = [2]history.Time{from, e.Log.Now()}
	return e.ctx.Err()
}

// unsound records what "status --wait" makes of a node that is down, frozen, stalled or cut off.
func (e *episode) unsound() error {
	const noticed = time.Second // an edge is ready until it has heard no primary for a while
	Sleep(e.ctx, noticed)
	_, err := e.Settle(e.ctx, 1500*time.Millisecond)
	e.Log.Add(history.Event{Command: &history.Command{At: e.Log.Now(), Name: history.Wait, OK: err == nil, Obstacle: e.fault.Name}})
	return e.ctx.Err()
}

func (e *episode) pause(meanwhile step, nodes ...*local.Node) []step {
	for _, n := range nodes {
		e.fault.Detail += fmt.Sprint("pause ", n.Name, "; ")
	}
	return []step{all(nodes, (*local.Node).Pause), meanwhile, e.perhaps(e.unsound), all(nodes, (*local.Node).Resume)}
}

func (e *episode) partition(replicas []*local.Replica, meanwhile ...step) []step {
	e.note("partition", replicas)
	var indexes []int
	for _, r := range replicas {
		indexes = append(indexes, slices.Index(e.nodes.Replicas, r))
	}
	var heal func() error
	cut := func() (err error) { heal, err = e.nodes.Partition(indexes...); return err }
	return slices.Concat([]step{cut}, meanwhile, []step{func() error { return heal() }})
}

// cutOffEdge cuts edge 0 off from all replicas but one, which may be -1.
func (e *episode) cutOffEdge(but int, meanwhile ...step) []step {
	set := func(cut bool) []step {
		return []step{func() error {
			for i, r := range e.relays {
				r.setCut(cut && i != but)
			}
			return nil
		}}
	}
	return slices.Concat(set(true), meanwhile, set(false))
}

// A damage is done to the folder of a replica that is down.
type damage func(e *episode, r *local.Replica) error

func wipe(_ *episode, r *local.Replica) error { return r.EmptyDisk() }

func rollBack(e *episode, r *local.Replica) error {
	defer delete(e.copies, r)
	return r.RestoreDisk(e.copies[r])
}

func flip(e *episode, r *local.Replica) error {
	_, err := r.FlipBits(e.Random, 1+e.Random.IntN(8))
	return err
}

// spoil returns the step that readies a damage, and the one that does it. An old
// copy is either from just before this fault, or from some earlier one.
func (e *episode) spoil(harm damage, replicas []*local.Replica) (ready, do step) {
	if harm == nil {
		replicas = nil
	}
	ready = func() (err error) {
		for _, r := range replicas {
			if _, copied := e.copies[r]; err == nil && (!copied || e.Random.IntN(2) == 0) {
				e.copies[r], err = r.CopyDisk()
			}
		}
		return err
	}
	return ready, func() (err error) {
		for _, r := range replicas {
			err = errors.Join(err, harm(e, r))
		}
		return err
	}
}

func (e *episode) restart(end func(*local.Replica) error, harm damage, replicas []*local.Replica) []step {
	e.note("restart", replicas)
	ready, spoil := e.spoil(harm, replicas)
	steps := []step{ready, e.progress, all(replicas, end), spoil}
	if e.Random.IntN(3) > 0 { // or else it is back before the others have moved on
		steps = append(steps, e.progress)
	}
	return append(steps, all(replicas, (*local.Replica).Start))
}

// cut takes all five down. Two backups are paused first, so the last writes are on
// three disks only, and two of those three are then spoiled.
func (e *episode) cut(harm damage) []step {
	lagging, spoiled := e.order[3:], e.order[e.Random.IntN(2):][:2]
	e.note("lag", lagging)
	if harm != nil {
		e.note("spoil", spoiled)
	}
	ready, spoil := e.spoil(harm, spoiled)
	return []step{
		ready,
		all(lagging, (*local.Replica).Pause),
		e.progress,
		e.perhaps(all(e.order[:3], (*local.Replica).PowerLoss)),
		e.killAll,
		spoil,
		func() error { Sleep(e.ctx, time.Duration(e.Random.IntN(2500))*time.Millisecond); return nil },
		e.startAll,
	}
}

// startWithout takes all five down as cut does, and starts the cluster without two of the three that have the last writes.
func (e *episode) startWithout() []step {
	lagging, absent, present := e.order[3:], e.order[:2], e.order[2:]
	e.note("lag", lagging)
	e.note("absent", absent)
	start := func() error {
		args := []string{"start"}
		for _, r := range absent {
			args = append(args, "--without", shortName(r))
		}
		// It refuses until the three have checked their logs and met.
		for deadline := time.Now().Add(patience); ; {
			if err := e.Command(e.ctx, nil, args...); err == nil || time.Now().After(deadline) || !Sleep(e.ctx, 100*time.Millisecond) {
				return err
			}
		}
	}
	return []step{
		all(lagging, (*local.Replica).Pause), e.progress, e.perhaps(all(e.order[:3], (*local.Replica).PowerLoss)), e.killAll,
		all(present, (*local.Replica).Start), start, e.progress, all(absent, (*local.Replica).Start),
	}
}

func (e *episode) killAll() error {
	err := local.Each(e.order, (*local.Replica).Kill)
	e.fault.Outage = [2]history.Time{e.Log.Now(), e.Log.Now()}
	return err
}

func (e *episode) startAll() (err error) {
	e.fault.Outage[1] = e.Log.Now()
	for _, i := range e.Random.Perm(len(e.order)) {
		err = errors.Join(err, e.moment(), e.order[i].Start())
	}
	return err
}
