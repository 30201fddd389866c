package sim

import (
	"cmp"
	"errors"
	"math"

	"corvale.example/harrowgate/internal/edge/uplink"
	"corvale.example/harrowgate/internal/proto/wire"
)

// A linkSet is an edge's links to one lineup.
type linkSet struct {
	number uint16
	links  []*link
	// lostAt is what the edge had heard of when each link ended, until its next ping there.
	lostAt []wire.Commit
}

// followLineups gives the edge a set of links for each lineup that its core wants. Its folder remembers them, unless that write is lost.
func (e *edgeHost) followLineups() {
	wanted := e.core.Uplink.Lineups()
	if wanted == e.lineups && e.linkSet != nil {
		return
	}
	had := []*linkSet{e.linkSet, e.standby}
	setFor := func(l wire.Lineup) *linkSet {
		for i, s := range had {
			if s != nil && s.number == l.Number && len(s.links) == int(l.Size) {
				had[i] = nil
				return s
			}
		}
		return &linkSet{l.Number, make([]*link, l.Size), make([]wire.Commit, l.Size)}
	}
	e.lineups, e.linkSet, e.standby = wanted, setFor(wanted.Current), setFor(wanted.Next)
	for _, s := range had {
		s.sever()
	}
	if len(e.w.casts) > 0 && e.w.chance(0.7) {
		e.saved = wanted
	}
}

func (s *linkSet) sever() {
	if s == nil {
		return
	}
	for _, l := range s.links {
		if l != nil {
			l.sever()
		}
	}
}

func (e *edgeHost) dialAll() {
	for _, s := range []*linkSet{e.linkSet, e.standby} {
		for i, l := range s.links {
			if l == nil {
				e.dialIn(s, i)
			}
		}
	}
}

const pingEvery = uplink.TestEvery

func (e *edgeHost) ping() {
	for _, s := range []*linkSet{e.linkSet, e.standby} {
		for i, l := range s.links {
			if l != nil && !l.broken && !l.jammed {
				e.pingOn(l, s, i)
				s.lostAt[i] = 0
			}
			e.testPath(s, i)
		}
	}
	e.proc.after(pingEvery, e.ping)
}

// pingOn also tells the replica the edge's count of the clock, and whether the other groups are ready for the latest format.
func (e *edgeHost) pingOn(l *link, s *linkSet, replica int) {
	u := e.core.Uplink
	l.ping(s == e.linkSet && u.Unfit(e.proc.Now(), replica), min(u.Heard(), cmp.Or(s.lostAt[replica], math.MaxUint64)))
	l.tellClock(u.AppendClock(e.proc.Now(), nil))
	if e.family == nil || len(e.family.hosts) < 2 || u.Format() == 0 || u.Format() >= wire.LatestFormat {
		return
	}
	ready := wire.LatestFormat
	for _, other := range e.family.hosts {
		if other != e {
			ready = min(ready, other.core.Uplink.ReadyFor(e.proc.Now()))
		}
	}
	l.up.put(l.server, 0, func() { l.node.Formats().HearOfOthers(ready) })
}

// testPath is not for the links that carry reads.
func (e *edgeHost) testPath(s *linkSet, replica int) {
	l := s.links[replica]
	if s != e.linkSet || l == nil || l.broken {
		return
	}
	test := e.core.Uplink.AppendPathTest(e.proc.Now(), nil, replica)
	if len(test) > packetSize && e.blockedFrom == e.w.machinesOf(s.number)[replica] && !e.w.healed {
		l.jam()
	}
	e.w.eachFrame(test, l.send)
}

func (e *edgeHost) dial(replica int) { e.dialIn(e.linkSet, replica) }

func (e *edgeHost) dialIn(s *linkSet, i int) {
	receive := func(f wire.Frame) {
		if f.Type() == wire.TypeCarry {
			e.passOn(f)
		} else if f.Type() == wire.TypeSplits {
			e.learnSplits(f)
		} else if err := e.core.Uplink.FrameOf(e.proc.Now(), s.number, i, f); err != nil && !errors.Is(err, uplink.ErrOtherLineup) {
			e.w.failf("an edge refused a frame from replica %d: %v", i, err)
		}
		e.followLineups()
		e.flush()
	}
	if m := e.w.machinesOf(s.number)[i]; m.retired && m.cast != nil && m.cast.heir != nil && e.reaches(m) {
		e.proc.after(0, func() { receive(new(m.cast.heir.frame()).Append(nil)) })
	}
	s.links[i] = e.acceptIn(s, i, receive, func() {
		s.links[i], s.lostAt[i] = nil, cmp.Or(s.lostAt[i], e.core.Uplink.Heard())
		if s == e.linkSet {
			e.core.Uplink.Down(i)
		}
		e.flush()
	})
	e.testPath(s, i)
}

func (e *edgeHost) reaches(m *machine) bool {
	if primary := e.w.primary; e.onlyBackups && (primary() == nil || primary() == m) {
		return false
	}
	cut := e.strandedWith != nil && e.strandedWith.index != m.index || e.cutFrom == m
	return (!cut || e.w.healed) && e != e.w.enduring.cutEdge
}

// accept links the edge to a replica, unless that is down or out of its reach.
func (e *edgeHost) accept(replica int, receive func(wire.Frame), closed func()) *link {
	if replica >= len(e.links) {
		return nil // the read side has yet to hear of a smaller lineup
	}
	return e.acceptIn(e.linkSet, replica, receive, closed)
}

func (e *edgeHost) acceptIn(s *linkSet, replica int, receive func(wire.Frame), closed func()) *link {
	m := e.w.machinesOf(s.number)[replica]
	if !e.reaches(m) {
		return nil
	}
	l := m.accept(e.proc, receive, closed)
	if l != nil {
		l.fault = func() pathFault { return e.faultTo(m) }
		e.pingOn(l, s, replica)
	}
	return l
}
