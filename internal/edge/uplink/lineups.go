package uplink

import (
	"errors"
	"time"

	"corvale.example/harrowgate/internal/proto/wire"
)

// While a group is being resized, an edge has links to two lineups of replicas. The links to the planned one
// carry no writes. The edge turns to them once either lineup shows that the fork is committed, as it would to a new primary.

// ErrOtherLineup ends a link to a replica that neither serves the group nor is planned to.
var ErrOtherLineup = errors.New("the group has other replicas now")

// Lineups are those to which an edge keeps links.
type Lineups struct {
	Current wire.Lineup
	Next    wire.Lineup // of size 0 if none is planned
}

// Has reports whether the edge should have links to a lineup.
func (l Lineups) Has(number uint16) bool {
	return number == l.Current.Number || l.Next.Size > 0 && number == l.Next.Number
}

// Lineups returns them. They change only in FrameOf.
func (u *Uplink) Lineups() Lineups { return u.lineups }

// FrameOf is Frame for a link to a replica of any lineup. The host
// takes frames to send, and calls Down, only for links to the current one.
func (u *Uplink) FrameOf(now time.Duration, lineup uint16, from int, frame wire.Frame) error {
	current := lineup == u.lineups.Current.Number
	switch {
	case !u.lineups.Has(lineup) || current && from >= u.Size(): // two operators may have planned one number
		return ErrOtherLineup
	case frame.Type() == wire.TypeLineup:
		var m wire.Lineup
		err := m.Decode(frame.Body())
		if err == nil && (current || m.Begun) {
			u.learn(m)
		}
		return err
	case current || frame.Type() == wire.TypeRevoked: // a link carries each revocation only once
	case frame.Type() == wire.TypeState:
		var m wire.State
		if err := m.Decode(frame.Body()); err != nil || !m.Serving {
			return err
		}
		u.turnTo(u.lineups.Next)
	default:
		return nil
	}
	return u.Frame(now, from, frame)
}

// Announced takes the word of a lineup's own primary, to which the edge has no link.
func (u *Uplink) Announced(m wire.Lineup) { u.learn(m) }

// learn takes a replica's word, which may be out of date.
func (u *Uplink) learn(m wire.Lineup) {
	switch l := &u.lineups; {
	case m.Number <= l.Current.Number:
	case m.Begun:
		u.turnTo(m)
	case m.Number > l.Next.Number || m.Number == l.Next.Number && m.Size == 0:
		l.Next = m
	}
}

func (u *Uplink) turnTo(next wire.Lineup) {
	next.Begun = true
	u.lineups = Lineups{Current: next}
	u.cluster.replicas, u.paths = make([]replica, next.Size), newPaths(int(next.Size))
	u.followPrimary()
}
