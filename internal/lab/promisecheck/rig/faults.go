package rig

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"syscall"
	"time"

	"corvale.example/harrowgate/internal/lab/promisecheck/history"
)

// patience is how long a cluster within its fault limits may take to do what it
// must. It tells stuck from slow, and is no measure of speed.
const patience = 60 * time.Second

// A Breaker applies faults one after another, and heals each before the next.
type Breaker struct {
	*Local
	Log    *history.Writer
	Random *rand.Rand
	Acked  func() uint64 // counts the writes acknowledged so far
}

// An episode is one fault and its healing.
type episode struct {
	*Breaker
	ctx   context.Context
	fault *history.Fault
	order []*node // the primary, then the backups at random
}

type step func() error

// TooMuch is the one fault beyond what docs/guarantees.md allows: all five disks
// go back to old copies. It loses writes, to show that the checks notice.
const TooMuch = "roll-back-all"

// faults gives each fault's steps.
var faults = map[string]func(e *episode) []step{
	TooMuch: func(e *episode) []step {
		ready, spoil := e.spoil(rollBack, e.replicas)
		return []step{ready, e.progress, e.killAll, spoil, e.startAll}
	},
	"kill-primary":           func(e *episode) []step { return e.restart(syscall.SIGKILL, nil, e.order[:1]) },
	"kill-two":               func(e *episode) []step { return e.restart(syscall.SIGKILL, nil, e.order[:2]) },
	"term-primary":           func(e *episode) []step { return e.restart(syscall.SIGTERM, nil, e.order[:1]) },
	"kill-edge":              func(e *episode) []step { return e.restart(syscall.SIGKILL, nil, e.anEdge()) },
	"wipe":                   func(e *episode) []step { return e.restart(syscall.SIGKILL, wipe, e.oneOrTwo()) },
	"roll-back":              func(e *episode) []step { return e.restart(syscall.SIGKILL, rollBack, e.oneOrTwo()) },
	"flip":                   func(e *episode) []step { return e.restart(syscall.SIGKILL, flip, e.oneOrTwo()) },
	"pause-primary":          func(e *episode) []step { return e.pause(e.order[:1]) },
	"pause-two":              func(e *episode) []step { return e.pause(e.order[:2]) },
	"pause-edge":             func(e *episode) []step { return e.pause(e.anEdge()) },
	"cut":                    func(e *episode) []step { return e.cut(nil) },
	"cut-wipe":               func(e *episode) []step { return e.cut(wipe) },
	"cut-roll-back":          func(e *episode) []step { return e.cut(rollBack) },
	"cut-flip":               func(e *episode) []step { return e.cut(flip) },
	"pause-primary-and-edge": func(e *episode) []step { return e.pause(append(e.anEdge(), e.order[0])) },
	"kill-three": func(e *episode) []step {
		return []step{func() error { return end(syscall.SIGKILL, e.order[:3]...) }, e.moment, func() error { return start(e.order[:3]...) }}
	},
	// The next two strike again before the first fault has healed.
	"wipe-then-cut": func(e *episode) []step {
		return append(e.restart(syscall.SIGKILL, wipe, e.order[:2]), e.moment, e.killAll, e.startAll)
	},
	"cut-twice": func(e *episode) []step {
		harm := []damage{wipe, rollBack, flip}[e.Random.IntN(3)]
		return append(e.cut(harm), e.moment, e.killAll, e.startAll)
	},
	"handover": func(e *episode) []step {
		return []step{func() error { return e.Command(e.ctx, nil, "handover", "--timeout", patience.String()) }}
	},
}

// FaultNames lists the faults that a cluster must survive.
func FaultNames() (names []string) {
	for name := range faults {
		if name != TooMuch {
			names = append(names, name)
		}
	}
	slices.Sort(names)
	return names
}

// Run applies each named fault once, in a random order, and goes on so until
// least has passed. It stops early if the cluster is stuck, which it records.
func (b *Breaker) Run(ctx context.Context, names []string, least time.Duration) {
	began := time.Now()
	for round := 0; ; round++ {
		for _, i := range b.Random.Perm(len(names)) {
			if round > 0 && time.Since(began) > least {
				return
			}
			fault := history.Fault{Name: names[i], From: b.Log.Now()}
			err := (&episode{Breaker: b, ctx: ctx, fault: &fault}).run()
			if fault.To = b.Log.Now(); err != nil {
				fault.Stuck = err.Error()
			}
			b.Log.Add(history.Event{Fault: &fault})
			if err != nil {
				return
			}
		}
	}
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
	_, err = e.Settle(e.ctx, patience)
	return err
}

func (e *episode) anEdge() []*node { return []*node{e.edges[e.Random.IntN(len(e.edges))]} }

func (e *episode) oneOrTwo() []*node { return e.order[e.Random.IntN(2):][:1+e.Random.IntN(2)] }

func (e *episode) note(what string, nodes []*node) {
	for _, n := range nodes {
		e.fault.Detail += fmt.Sprintf("%s %s %d; ", what, n.Command[1], n.Index)
	}
}

// progress waits for more acknowledgements than can have been on their way, and a little longer.
func (e *episode) progress() error {
	Sleep(e.ctx, time.Duration(100+e.Random.IntN(500))*time.Millisecond)
	goal, deadline := e.Acked()+100, time.Now().Add(patience)
	for e.Acked() < goal {
		if !Sleep(e.ctx, 10*time.Millisecond) || time.Now().After(deadline) {
			return errors.Join(fmt.Errorf("fewer than 100 writes were acknowledged in %v", patience), e.ctx.Err())
		}
	}
	return nil
}

func (e *episode) pause(nodes []*node) []step {
	e.note("pause", nodes)
	return []step{
		func() error { return signal(syscall.SIGSTOP, nodes...) },
		e.progress,
		func() error { return signal(syscall.SIGCONT, nodes...) },
	}
}

// spoil returns the step that readies a damage, and the one that does it. An old
// copy is either from just before this fault, or from some earlier one.
func (e *episode) spoil(harm damage, nodes []*node) (ready, do step) {
	each := func(f func(n *node) error) step {
		return func() (err error) {
			for _, n := range nodes {
				if harm != nil {
					err = errors.Join(err, f(n))
				}
			}
			return err
		}
	}
	ready = each(func(n *node) error {
		if n.copied && e.Random.IntN(2) == 0 {
			return nil
		}
		n.copied = true
		return snapshot(n)
	})
	return ready, each(func(n *node) error { return harm(n, e.Random) })
}

func (e *episode) restart(sig syscall.Signal, harm damage, nodes []*node) []step {
	e.note("restart", nodes)
	ready, spoil := e.spoil(harm, nodes)
	steps := []step{ready, e.progress, func() error { return end(sig, nodes...) }, spoil}
	if e.Random.IntN(3) > 0 { // or else it is back before the others have moved on
		steps = append(steps, e.progress)
	}
	return append(steps, func() error { return start(nodes...) })
}

// cut kills all five. Two backups are paused first, so the last writes are on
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
		func() error { return signal(syscall.SIGSTOP, lagging...) },
		e.progress,
		e.killAll,
		spoil,
		func() error { Sleep(e.ctx, time.Duration(e.Random.IntN(2500))*time.Millisecond); return nil },
		e.startAll,
	}
}

func (e *episode) moment() error {
	Sleep(e.ctx, time.Duration(e.Random.IntN(150))*time.Millisecond)
	return e.ctx.Err()
}

func (e *episode) killAll() error {
	err := end(syscall.SIGKILL, e.replicas...)
	e.fault.Outage = [2]history.Time{e.Log.Now(), e.Log.Now()}
	return err
}

func (e *episode) startAll() (err error) {
	e.fault.Outage[1] = e.Log.Now()
	for _, i := range e.Random.Perm(len(e.replicas)) {
		err = errors.Join(err, e.moment(), start(e.replicas[i]))
	}
	return err
}
