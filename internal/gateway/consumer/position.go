package consumer

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"corvale.example/harrowgate/internal/proto/cursor"
	"corvale.example/harrowgate/internal/proto/wire"
)

// An Operation is a change to the named position. It is repeated until it is answered.
type Operation struct {
	Op     wire.PositionOp
	Commit wire.Commit
	// View and Accepted make Commit a wire.Place. An advance without them gets those of the batches that have been taken.
	View     wire.ViewID
	Accepted wire.Commit
	// Cluster, if set, is the one in which Commit has its meaning.
	Cluster *[16]byte
	// Optional lets a full disk decline an advance: see wire.Position.
	Optional bool
	// Looks, in an advance to 0, neither makes the position nor takes its share. Found is then the position, unless there is none.
	Looks bool
	Found *wire.Place
	// Done is set when it has finished, Err if it failed, and Deferred if it was declined.
	Done, Deferred bool
	Err            error

	id          uint64 // 0 while it is not sent
	sentAt      time.Duration
	places      bool       // its answer is where reading starts
	unlessMoved error      // ends the reading if that is no further on
	serves      *Operation // it opens the position for this one
}

func (op *Operation) place() wire.Place {
	return wire.Place{View: op.View, After: op.Commit, Accepted: op.Accepted}
}

// SetPlace gives the operation a place.
func (op *Operation) SetPlace(p wire.Place) {
	op.View, op.Commit, op.Accepted = p.View, p.After, p.Accepted
}

// newOpen returns an open at the place where the consumer began.
func (l *track) newOpen(places bool) *Operation {
	op := &Operation{Op: wire.PositionOpen, places: places}
	op.SetPlace(l.config.start())
	return op
}

func (l *track) operate(op *Operation) {
	if op.Op == wire.PositionAdvance {
		op.Err = l.checkUnread(op.Commit)
		if op.Err != nil {
			op.Done = true
			return
		}
	}
	if op.Op == wire.PositionAdvance && !l.opened && !op.Looks {
		open := l.newOpen(false)
		open.serves, l.operations = op, append(l.operations, open)
	}
	if op.Op == wire.PositionDelete {
		op.Commit = askWhenMade
	}
	l.operations = append(l.operations, op)
}

// A delete spares a position that was made after its Commit, and answers with when
// that was. So the first only asks, and the second names that very position: no
// copy of either can delete one that is made later.
const askWhenMade = 1

func (l *track) abandon(op *Operation) {
	l.operations = slices.DeleteFunc(l.operations, func(other *Operation) bool { return other == op || other.serves == op })
}

func (l *track) sentOperation() *Operation {
	if len(l.operations) > 0 && l.operations[0].id != 0 {
		return l.operations[0]
	}
	return nil
}

func (l *track) sendOperation() {
	for len(l.operations) > 0 && !l.config.met.has(l.operations[0].Cluster) {
		l.finish(fmt.Errorf("%w: the cursor is of cluster %x, and this is %x", ErrOtherCluster, *l.operations[0].Cluster, *l.config.Cluster))
	}
	if len(l.operations) > 0 && l.operations[0].id == 0 {
		op := l.operations[0]
		op.id, op.sentAt = l.newID(), l.now
		m := wire.Position{
			ID: op.id, Op: op.Op, Name: []byte(l.config.Name), Prefix: []byte(l.config.Prefix), Made: cmp.Or(l.made, l.lost, wire.MadeWhenever),
			Claim: l.config.Claim,
		}
		if m.Op == wire.PositionOpen && l.opened {
			m.Op = wire.PositionAdvance // an open would make it anew if it has been deleted
		} else {
			m.SetPlace(op.place())
		}
		m.Optional = op.Optional && l.witness.View != 0                                     // the open has shown that the cluster is in format 5
		if m.Op == wire.PositionAdvance && cmp.Or(l.witness.View, l.at.View, m.View) != 0 { // the open may have been in format 4
			m.Unhanded = l.unhanded(m.Commit)
		}
		if op.Looks && m.Holder != 0 {
			m.Made = wire.MadeToLook
		}
		m.Late = m.Op == wire.PositionOpen && m.Holder != 0 && l.config.Group.Count > 1
		if m.Late && m.Made == wire.MadeWhenever {
			m.Made = wire.MadeToOutbid
		}
		l.send(&m)
	}
}

func (l *track) positioned(body []byte) error {
	var m wire.Positioned
	op := l.sentOperation()
	if err := m.Decode(body); err != nil || op == nil || m.ID != op.id {
		return err
	}
	if m.Result == wire.Truncated && op.Commit != 0 && l.config.SkipReleased {
		op.id = 0
		op.SetPlace(wire.Place{}) // the position is made at the oldest record that remains
		return nil
	}
	if m.Result == wire.Invalid && l.commitsLostHistory(op) || m.Result == wire.NotFound && op.Looks {
		l.finish(nil)
		return nil
	}
	switch m.Result {
	case wire.OK:
		l.succeeded(l.now - op.sentAt)
		if op.Op == wire.PositionDelete && op.Commit == askWhenMade && m.Commit != 0 {
			op.id, op.Commit = 0, m.Commit
			break
		}
		if op.unlessMoved != nil && m.Commit <= l.at.After {
			if l.config.SkipReleased {
				l.skipReleased()
				op.unlessMoved = nil
			}
			l.finish(op.unlessMoved)
			break
		}
		l.found(op, &m)
		l.finish(nil)
	case wire.Deferred:
		l.succeeded(l.now - op.sentAt)
		op.Deferred = true
		l.finish(nil)
	case wire.Fenced:
		l.refusedShare(m.Holder)
	case wire.NotFound:
		l.unlessRestored(func() { l.deleted(op) })
	case wire.RetryLater:
		op.id = 0
		l.refused(l.now-op.sentAt, false, nil)
	default:
		l.finish(fmt.Errorf("position %q: %w", l.config.Name, l.positionError(&m, op.Commit)))
	}
	return nil
}

// found learns from an operation that has succeeded.
func (l *track) found(op *Operation, m *wire.Positioned) {
	switch {
	case op.Looks:
		op.Found = new(m.Place())
	case op.Op == wire.PositionDelete && !l.placed:
		l.opened, l.made, l.lost = false, 0, 0
	case op.Op == wire.PositionOpen && !l.opened:
		l.opened, l.made, l.resumed = true, m.Made, l.config.After != 0
		l.guard.named, l.named, l.everywhere = m.Commit, m.Place(), m.Everywhere
		l.witness, l.witnessed, l.lost = cmp.Or(m.Answered, wire.Place{After: m.Made}), m.Answered.View != 0, 0
	}
	if op.places && (l.config.byName() || l.rewound) {
		place := m.Place()
		if op.unlessMoved != nil && l.at.Accepted != wire.BeforeFormat5 { // the same reader goes on, only further ahead
			place.Accepted = max(place.Accepted, l.at.At(place.After).Accepted)
		}
		l.at, l.origin = cursor.Reader{Place: place}, m.Commit
	}
	l.placed, l.served = l.placed || op.places, l.served && !op.places
}

// deleted ends an operation whose position is gone, unless it has been abandoned.
func (l *track) deleted(op *Operation) {
	if len(l.operations) == 0 || l.operations[0] != op {
		return
	}
	err := fmt.Errorf("position %q: it has been deleted", l.config.Name)
	if op.unlessMoved != nil {
		err = fmt.Errorf("%w; %w", op.unlessMoved, err)
	}
	l.finish(err)
}

// fenced ends all the work of a reader whose share has gone. What it has read ahead is its successor's.
func (l *track) fenced() {
	l.batches = nil
	l.fail(fmt.Errorf("position %q, share %v: %w", l.config.Name, l.config.Claim.Share, ErrFenced))
}

// finish ends the first operation.
func (l *track) finish(err error) {
	op := l.operations[0]
	op.Done, op.Err, l.operations = true, err, l.operations[1:]
	if err == nil && op.Op == wire.PositionAdvance && !op.Deferred {
		l.handed.advanced(op.Commit)
	}
	if err != nil && (op.places || op == l.reopen) {
		l.stopReading(err)
	}
	if err != nil && op.serves != nil {
		l.finish(err)
	}
}

// ErrOtherShape refuses a named position that its reader describes otherwise.
var ErrOtherShape = errors.New("it exists with another prefix, or another number of shares")

func (l *track) positionError(m *wire.Positioned, commit wire.Commit) error {
	if m.Foreign() {
		return lostError(commit, m.Place(), m.Sure)
	}
	switch m.Result {
	case wire.Conflict:
		return ErrOtherShape
	case wire.Invalid:
		return fmt.Errorf("%w: this one has not reached commit number %d, or has lost it in a restore or a salvage", ErrOtherCluster, commit)
	case wire.Truncated:
		return missed(m.Sure)
	case wire.Refused:
		return errors.New("the cluster, or this credential, holds as many positions as it may")
	}
	return fmt.Errorf("%w: %s", l.config.Rejected, m.Result)
}
