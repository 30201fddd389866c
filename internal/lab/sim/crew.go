package sim

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"corvale.example/harrowgate/internal/edge"
	"corvale.example/harrowgate/internal/gateway/consumer"
	"corvale.example/harrowgate/internal/proto/wire"
)

const crewName, crewPrefix = "crew", "a/"

// A crew reads one prefix under one name, in every group, with a worker for each share.
type crew struct {
	w       *World   // the first group
	groups  []*World // all of them
	shares  int      // 0 if the name is not divided
	workers []*worker
	newest  []*worker // by share
	// taken is, by share and then by group, the cursor that its application has stored.
	taken [][]wire.Place
}

// A worker is one run of a program that reads a share, on the client's real logic.
type worker struct {
	crew    *crew
	claim   wire.Claim
	proc    *process
	merge   *consumer.Merge
	conns   [][consumer.Connections]*connection // by group
	started time.Duration
	wake    time.Duration

	caughtUp bool
	commit   *consumer.Operation // under way, if there is only one group

	// What the logs say of it.
	lostAt []wire.Commit // by group: where another took its share, unless it has taken that back
	lost   bool          // that has ever happened
}

// addCrew follows addGroup. It starts no worker.
func (w *World) addCrew(shares int) *crew {
	c := &crew{w: w, groups: w.cluster.groups, shares: shares, newest: make([]*worker, max(shares, 1))}
	for range c.newest {
		c.taken = append(c.taken, make([]wire.Place, len(c.groups)))
	}
	for _, g := range c.groups {
		g.crew = c
	}
	return c
}

// work starts the workers, some of them late, and then restarts, freezes and replaces them.
func (c *crew) work() {
	w := c.w
	for share := range c.newest {
		w.self.after(pick(w.rand, 0, w.upTo(w.plan.Length)), func() { c.hire(share) })
	}
	w.self.every(3*w.plan.FaultEvery, func() {
		k := pick(w.rand, c.newest...)
		switch {
		case w.healed || k == nil || k.proc.dead:
		case w.chance(0.3):
			w.pause(k.proc)
		case c.shares == 0 || w.chance(0.5):
			k.stop()
			c.hire(int(k.claim.Share.Index))
		default:
			c.hire(int(k.claim.Share.Index)) // and the old one runs on
		}
	})
}

// hire starts a worker, from the stored cursor or else from the named position.
func (c *crew) hire(share int) *worker {
	w := c.w
	k := &worker{crew: c, proc: w.spawn(), started: w.now, wake: consumer.Never, lostAt: make([]wire.Commit, len(c.groups))}
	if c.shares > 0 {
		k.claim = wire.Claim{Share: wire.Share{Index: uint16(share), Count: uint16(c.shares)}, Holder: uint64(len(c.workers) + 1)}
	}
	config := consumer.Config{
		Prefix: crewPrefix, Name: crewName, Claim: k.claim, Own: w.chance(0.5), SkipReleased: true, Edges: len(w.edges),
		KeepAlive: pick(w.rand, 100*ms, 500*ms, 3*time.Second), MaxBytes: pick[uint32](w.rand, 0, 0, 600), StretchBytes: pick(w.rand, 0, 1500),
		Rejected: errors.New("rejected"), Random: w.rand.Uint64,
	}
	after := make([]wire.Place, len(c.groups))
	if config.Own {
		copy(after, c.taken[share])
	}
	k.merge, k.conns = consumer.NewMerge(config, after, true), make([][consumer.Connections]*connection, len(c.groups))
	k.merge.Start()
	c.workers, c.newest[share] = append(c.workers, k), k
	k.proc.every(pick(w.rand, 50*ms, 150*ms, 500*ms), k.tick)
	k.proc.after(0, k.drive)
	return k
}

func (k *worker) stop() {
	k.proc.dead = true
	for group := range k.conns {
		for track := range k.conns[group] {
			k.hangUp(group, track)
		}
	}
}

func (k *worker) hangUp(group, track int) {
	if conn := k.conns[group][track]; conn != nil {
		conn.hangUp()
		k.conns[group][track] = nil
	}
}

// tick commits what has been taken.
func (k *worker) tick() {
	place := k.merge.Place()
	if len(place) > 1 {
		_, err := k.merge.Committed(k.proc.Now(), false)
		if err != nil {
			k.end(err)
			return
		}
		if err := k.merge.Commit(nil, place); err != nil {
			k.crew.w.failf("a worker's own cursor was refused: %v", err)
		}
	} else if op := k.commit; op != nil && op.Err != nil {
		k.end(op.Err)
		return
	} else if place[0].After != 0 && (op == nil || op.Done && place[0].After > op.Commit) {
		k.commit = &consumer.Operation{Op: wire.PositionAdvance, Commit: place[0].After}
		k.merge.Core(0).Operate(k.commit)
	}
	k.drive()
}

// end takes an error. Of two workers that start together the older may stay, so the newer is started again.
func (k *worker) end(err error) {
	c, share := k.crew, int(k.claim.Share.Index)
	if !errors.Is(err, consumer.ErrFenced) || !k.lost {
		c.w.failf("the worker %+v, whose share has been taken: %v, was told: %v", k.claim, k.lost, err)
	}
	c.w.count("crew: fenced", 1)
	k.stop()
	c.w.self.after(c.w.upTo(300*ms), func() {
		if c.newest[share] == k {
			c.hire(share)
		}
	})
}

// drive takes what has come, and then does the host's duty.
func (k *worker) drive() {
	now, deadline := k.proc.Now(), consumer.Never
	for again := true; again; {
		batch, group, ok, err := k.merge.Take(now)
		if err != nil {
			k.end(err)
			return
		}
		if ok {
			k.take(group, &batch)
			continue
		}
		for group := range k.conns {
			effects, due := k.merge.Core(group).Poll(now)
			for track := range effects {
				k.perform(group, track, &effects[track])
			}
			deadline = min(deadline, due)
		}
		var due time.Duration
		again, due = k.merge.Step(now)
		deadline = min(deadline, due)
	}
	if deadline < k.wake {
		k.wake = deadline
		k.proc.after(max(deadline-now, ms), func() {
			if k.wake == deadline {
				k.wake = consumer.Never
				k.drive()
			}
		})
	}
}

// perform also stands for the door, which leads a connection to the group that it chooses.
func (k *worker) perform(group, track int, effects *consumer.Effects) {
	g, core := k.crew.groups[group], k.merge.Core(group)
	if effects.HangUp != nil {
		k.hangUp(group, track)
	}
	if effects.Dial {
		id := edge.Identity{Name: crewName, Role: edge.Consumer, Speaks: wire.LatestFormat}
		k.conns[group][track] = g.connect(k.proc, id, func(frame wire.Frame) {
			core.Receive(k.proc.Now(), track, frame)
			k.drive()
		}, func() {
			k.conns[group][track] = nil
			core.Closed(k.proc.Now(), track)
			k.drive()
		})
	}
	for _, frame := range effects.Frames {
		var chosen wire.Choose
		if f := wire.Frame(frame); f.Type() != wire.TypeChoose {
			k.conns[group][track].send(f)
		} else if chosen.Decode(f.Body()) != nil || int(chosen.Index) != group {
			g.failf("a connection for group %d chose %+v", group, chosen)
		}
	}
}

// lacking is empty once each share has one worker, which has read and committed everything.
func (c *crew) lacking() string {
	for _, k := range c.workers {
		if !k.proc.dead && !slices.Contains(c.newest, k) {
			return fmt.Sprintf("the worker %+v has been replaced, and is not fenced", k.claim)
		}
	}
	for share, k := range c.newest {
		if k == nil || k.proc.dead || !k.caughtUp {
			return fmt.Sprintf("no worker of share %d has caught up", share)
		}
		for _, g := range c.groups {
			if have, want := g.oracle.crewPositions[share], g.oracle.lastRecord(); !g.oracle.isStored(crewPrefix, have, c.taken[share][g.index].After) {
				return fmt.Sprintf("share %d has taken group %d through %d of %d, and its position is %d", share, g.index, c.taken[share][g.index].After, want, have)
			}
		}
	}
	return ""
}

func (c *crew) finish() {
	var limit time.Duration
	for _, g := range c.groups {
		limit = max(limit, g.readLimit())
	}
	c.w.await(limit, c.lacking)
	for _, k := range c.workers {
		k.stop()
	}
}
