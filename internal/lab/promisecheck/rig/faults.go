package rig

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"time"

	"corvale.example/harrowgate/internal/lab/local"
	"corvale.example/harrowgate/internal/lab/promisecheck/history"
)

// patience is how long a cluster within its fault limits may take to do what it
// must. It tells stuck from slow, and is no measure of speed.
const patience = 60 * time.Second

// A Load is the clients that run beside the faults.
type Load interface {
	// Acked counts the writes acknowledged so far.
	Acked() uint64
	// AwaitEveryone waits until each gateway that yields has had a new write acknowledged.
	AwaitEveryone(ctx context.Context)
	// Hog returns once other gateways have leased every slot, which they keep until release.
	Hog(ctx context.Context) (release func())
}

// A Breaker applies faults one after another, and heals each before the next.
type Breaker struct {
	*Local
	Log    *history.Writer
	Random *rand.Rand
	Load   Load

	copies map[*local.Replica]local.DiskCopy
}

// TooMuch is the one fault beyond what docs/reference/guarantees.md allows: all five disks
// go back to old copies. It loses writes, to show that the checks notice.
const TooMuch = "roll-back-all"

// faults gives each fault's steps.
var faults = map[string]func(e *episode) []step{
	TooMuch: func(e *episode) []step {
		ready, spoil := e.spoil(rollBack, e.order)
		return []step{ready, e.progress, e.killAll, spoil, e.startAll, e.confirmOldDisks}
	},
	"kill-primary":           func(e *episode) []step { return e.restart((*local.Replica).Kill, nil, e.order[:1]) },
	"kill-two":               func(e *episode) []step { return e.restart((*local.Replica).Kill, nil, e.order[:2]) },
	"power-two":              func(e *episode) []step { return e.restart((*local.Replica).PowerLoss, nil, e.order[:2]) },
	"term-primary":           func(e *episode) []step { return e.restart((*local.Replica).Stop, nil, e.order[:1]) },
	"wipe":                   func(e *episode) []step { return e.restart((*local.Replica).Kill, wipe, e.oneOrTwo()) },
	"roll-back":              func(e *episode) []step { return e.restart((*local.Replica).Kill, rollBack, e.oneOrTwo()) },
	"flip":                   func(e *episode) []step { return e.restart((*local.Replica).Kill, flip, e.oneOrTwo()) },
	"pause-primary":          func(e *episode) []step { return e.pause(e.progress, e.order[0].Node) },
	"pause-two":              func(e *episode) []step { return e.pause(e.progress, e.order[0].Node, e.order[1].Node) },
	"pause-edge":             func(e *episode) []step { return e.pause(e.hardship, e.anEdge()) },
	"pause-primary-and-edge": func(e *episode) []step { return e.pause(e.progress, e.anEdge(), e.order[0].Node) },
	"cut":                    func(e *episode) []step { return e.cut(nil) },
	"cut-wipe":               func(e *episode) []step { return e.cut(wipe) },
	"cut-roll-back":          func(e *episode) []step { return e.cut(rollBack) },
	"cut-flip":               func(e *episode) []step { return e.cut(flip) },
	"partition":              func(e *episode) []step { return e.partition(e.order[:1+e.Random.IntN(2)], e.progress, e.unsound) },
	"cut-off-edge":           func(e *episode) []step { return e.cutOffEdge(-1, e.hardship, e.unsound) },
	// Edge 0 reaches only one backup, which reaches nothing else.
	"strand": func(e *episode) []step {
		return e.cutOffEdge(e.order[1].Index, e.partition(e.order[1:2], e.progress, e.unsound, e.progress)...)
	},
	"kill-edge": func(e *episode) []step {
		edge := e.anEdge()
		return []step{edge.Kill, e.perhaps(e.progress), e.perhaps(e.unsound), edge.Start}
	},
	"blackout": func(e *episode) []step {
		return []step{
			all(e.order, (*local.Replica).PowerLoss), all(e.nodes.Edges, (*local.Node).Kill), e.killAll,
			e.moment, all(e.nodes.Edges, (*local.Node).Start), e.startAll,
		}
	},
	move:            (*episode).move,
	"start-without": (*episode).startWithout,
	"slow-primary": func(e *episode) []step {
		var undo func()
		slow := func() error { undo = e.order[0].Slow(0.05); return nil }
		return []step{slow, e.progress, e.progress, e.progress, e.progress, func() error { undo(); return nil }}
	},
	"kill-three": func(e *episode) []step {
		return []step{all(e.order[:3], (*local.Replica).Kill), e.moment, all(e.order[:3], (*local.Replica).Start)}
	},
	"stall-disks": func(e *episode) []step {
		stall := func(on bool) step { return all(e.order[1:3], func(r *local.Replica) error { return r.StallDisk(on) }) }
		return []step{stall(true), e.progress, e.unsound, stall(false)}
	},
	history.Hog: func(e *episode) []step {
		return []step{func() error {
			ctx, cancel := context.WithTimeout(e.ctx, patience)
			defer cancel()
			defer e.Load.Hog(ctx)()
			if ctx.Err() != nil {
				return errors.New("those who asked for every slot were not all given one")
			}
			return e.hardship()
		}}
	},
	// The next two strike again before the first fault has healed.
	"wipe-then-cut": func(e *episode) []step {
		return append(e.restart((*local.Replica).Kill, wipe, e.order[:2]), e.moment, e.killAll, e.startAll)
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
	b.copies = map[*local.Replica]local.DiskCopy{}
	others := slices.DeleteFunc(slices.Clone(names), func(name string) bool { return name == move })
	if b.repeat(ctx, others, least) && len(others) < len(names) {
		b.apply(ctx, move)
	}
}

func (b *Breaker) repeat(ctx context.Context, names []string, least time.Duration) (healed bool) {
	began := time.Now()
	for round := 0; len(names) > 0; round++ {
		for _, i := range b.Random.Perm(len(names)) {
			if round > 0 && time.Since(began) > least {
				return true
			}
			if !b.apply(ctx, names[i]) {
				return false
			}
		}
	}
	return true
}

func (b *Breaker) apply(ctx context.Context, name string) (healed bool) {
	fault := history.Fault{Name: name, From: b.Log.Now()}
	err := (&episode{Breaker: b, ctx: ctx, fault: &fault}).run()
	for _, crash := range b.nodes.Crashes() {
		err = errors.Join(err, crash)
	}
	fault.To = b.Log.Now()
	if err != nil {
		fault.Stuck = err.Error()
	}
	b.Log.Add(history.Event{Fault: &fault})
	return err == nil
}

// confirmOldDisks is an operator who says that old disks are current, and says so again when an edge has stopped the cluster.
func (e *episode) confirmOldDisks() error {
	const calm = 2 * time.Second // by when every edge has connected
	for doubted, end := time.Now(), time.Now().Add(patience); time.Since(doubted) < calm; Sleep(e.ctx, 50*time.Millisecond) {
		if time.Now().After(end) || e.ctx.Err() != nil {
			return errors.New("the cluster does not start from its old disks")
		}
		for _, group := range e.nodes.Groups {
			if overview := group.Status(e.ctx); overview.DoubtsDisks() != "" {
				_ = group.ConfirmDisks(e.ctx, &overview) // it is repeated
				doubted = time.Now()
			} else if overview.Primary == nil {
				doubted = time.Now()
			}
		}
	}
	return nil
}
