package sim

import (
	"corvale.example/harrowgate/internal/gateway/consumer"
	"corvale.example/harrowgate/internal/proto/wire"
	"corvale.example/harrowgate/internal/replica/broker"
	"corvale.example/harrowgate/internal/replica/vsr"
)

// crewHistory is what one group's log says of the crew.
type crewHistory struct {
	crewPositions [wire.MaxShares]wire.Commit
	crewHolders   [wire.MaxShares]*worker
	crewClaims    [wire.MaxShares]uint64 // the holders under which they have them
	crewMade      bool
}

// learnHolder follows who has each share: the last to open it. Nobody else may move its position.
func (o *oracle) learnHolder(e vsr.Entry, cmd *wire.Command, frame wire.Frame) {
	var p wire.Position
	var a wire.Positioned
	if o.w.cluster.billing != nil || cmd.Kind != wire.KindPosition || p.Decode(cmd.Body) != nil || p.Holder == 0 || a.Decode(frame.Body()) != nil {
		return
	}
	k, holder := o.w.crew.workers[uint32(p.Holder)-1], &o.crewHolders[p.Share.Index]
	if p.Late && p.Holder < o.crewClaims[p.Share.Index] { // a later holder was here first
		if a.Result == wire.OK {
			o.w.failf("op %d lets the late open of the worker %+v fence its successor", e.Op, k.claim)
		}
		k.lost = k.lost || a.Result == wire.Fenced
	}
	if a.Result != wire.OK {
		return
	}
	o.crewClaims[p.Share.Index] = p.Holder
	if *holder == k {
		return
	}
	if p.Op != wire.PositionOpen {
		o.w.failf("op %d lets the worker %+v use a share that another has opened since", e.Op, k.claim)
	}
	if old := *holder; old != nil {
		o.w.count("crew: share taken over", 1)
		old.lostAt[o.w.index], old.lost = e.Last, true
	}
	*holder, k.lostAt[o.w.index] = k, 0
}

// checkCrew requires that the shares' positions exist together, and that each has passed only what its workers have taken.
func (o *oracle) checkCrew(positions []broker.Consumer) {
	if o.w.cluster.billing != nil {
		return // it has the crew's name, and checks of its own
	}
	c, found := o.w.crew, 0
	for _, p := range positions {
		if p.Name == crewName {
			found++
			o.requireTaken("the position", p.Share, p.Position)
			o.crewPositions[p.Share.Index], o.crewMade = p.Position, true
		}
	}
	if o.crewMade && found != len(c.newest) {
		o.w.failf("%d of the crew's %d positions exist", found, len(c.newest))
	}
}

// requireTaken fails unless a share's records through a commit number have been taken, or may be released.
func (o *oracle) requireTaken(what string, share wire.Share, through wire.Commit) {
	for _, wr := range o.between([]byte(crewPrefix), o.w.crew.taken[share.Index][o.w.index].After, through) {
		if !wr.read && share.Has([]byte(wr.device.cred.name)) {
			o.w.failf("%s of share %d passed over record %d, which is unread", what, share.Index, wr.commit)
		}
	}
}

// take checks a batch against the histories.
func (k *worker) take(group int, b *consumer.Batch) {
	c, share := k.crew, k.claim.Share
	g := c.groups[group]
	for _, other := range c.groups {
		if !other.oracle.crewMade {
			g.failf("a worker was given records while group %d had no position for it", other.index)
		}
	}
	g.oracle.requireTaken("a worker", share, b.After)
	g.oracle.read(-1, &wire.Fetch{After: b.After, Prefix: []byte(crewPrefix), Claim: k.claim}, &b.Delivery, b.Released)
	var r wire.Record
	for data := b.Data; len(data) > 0; {
		data, _ = r.NextStamped(data)
		if lost := k.lostAt[group]; lost != 0 && r.Commit > lost {
			g.failf("the worker %+v lost its share at %d, and was given record %d", k.claim, lost, r.Commit)
		}
		g.count("crew: record taken", 1)
	}
	if taken := &c.taken[share.Index][group]; b.Through > taken.After {
		*taken = b.Place()
	}
	if !b.CaughtUp {
		return
	}
	k.caughtUp = true
	g.count("crew: caught up in several groups", uint64(len(c.groups)-1))
	for i, place := range k.merge.Place() {
		if want := c.groups[i].oracle.recordsBefore(k.started); place.After < want {
			g.failf("a worker was told that it had caught up at %d in group %d, which had record %d when it started", place.After, i, want)
		}
	}
}
