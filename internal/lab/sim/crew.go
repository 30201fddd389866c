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
	mergeHost
	crew    *crew
	claim   wire.Claim
	started time.Duration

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
	k := &worker{mergeHost: mergeHost{proc: w.spawn()}, crew: c, started: w.now, lostAt: make([]wire.Commit, len(c.groups))}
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
	k.start(k, config, after)
	c.workers, c.newest[share] = append(c.workers, k), k
	k.proc.every(pick(w.rand, 50*ms, 150*ms, 500*ms), k.tick)
	k.proc.after(0, k.drive)
	return k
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
	if (!errors.Is(err, consumer.ErrFenced) || !k.lost) && !c.w.excusesDamage(err) {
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

func (k *worker) dial(group int, receive func(wire.Frame), closed func()) *connection {
	return k.crew.groups[group].connect(k.proc, edge.Identity{Name: crewName, Role: edge.Consumer, Speaks: wire.LatestFormat}, receive, closed)
}

func (k *worker) send(group int, conn *connection, frame wire.Frame) {
	var chosen wire.Choose
	if frame.Type() != wire.TypeChoose {
		conn.send(frame)
	} else if chosen.Decode(frame.Body()) != nil || int(chosen.Index) != group {
		conn.w.failf("a connection for group %d chose %+v", group, chosen)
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
