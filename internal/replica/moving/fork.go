package moving

import (
	"context"
	"errors"
	"net"
	"time"

	"corvale.example/harrowgate/internal/replica/vsr"
)

const (
	// pollPause is the time between two requests of a follower that has caught up.
	pollPause = 5 * time.Millisecond
	// closeEnough is the time that a node usually needs to store and apply what it has just been given. It is also the least time between offers.
	closeEnough = 50 * time.Millisecond
)

// ErrCalledOff stops a replica of a lineup that will never take over, or that has been replaced in its turn.
var ErrCalledOff = errors.New("the resize or split for which this folder was made has been called off, or another has followed it: delete the folder")

// A Fork is the goal of a replica of a new lineup: to have the fork logged, and to reach it.
type Fork struct {
	Lineup      vsr.Lineup
	Since       uint64 // of its plan
	Index, Size int
	// DialPeer connects to another replica of the new lineup, as a follower.
	DialPeer func(ctx context.Context, replica int) (net.Conn, error)

	offered time.Time
	lag     lag
	peer    int // the last that was asked
}

func (k *Fork) sign(r *request) { r.Heir = k.Lineup }

func (k *Fork) judge(a *answer) error {
	if k.isRival(a.Since) || a.Given >= k.Lineup && a.Current != k.Lineup && a.Next != k.Lineup && !a.SplitOff {
		return ErrCalledOff
	}
	return nil
}

// isRival reports whether the plan from a time, which has this lineup's number, is another operator's.
func (k *Fork) isRival(since uint64) bool { return since != 0 && since != k.Since }

// stranded asks a peer, since the old replicas go once the new ones have a primary. A replica that is late then rejoins as any other.
// A peer that has the fork, and has had no primary, stands in for the sources until the next setback.
func (k *Fork) stranded(ctx context.Context, f *Follower, node Node) error {
	if node != nil && k.reached(node) != nil {
		return k.reached(node)
	}
	if f.standIn != nil {
		f.turnTo(nil)
		return nil
	}
	if f.haste.on {
		return nil // another source is quicker
	}
	if k.peer = (k.peer + 1) % k.Size; k.peer == k.Index {
		k.peer = (k.peer + 1) % k.Size
	}
	if a := k.askPeer(ctx, f.Clock); a.Elected && a.Current == k.Lineup {
		if node != nil {
			node.BeginLate(a.Fork)
		}
		return errReached
	} else if peer := k.peer; a.Current == k.Lineup {
		f.turnTo(func(ctx context.Context) (net.Conn, error) { return k.DialPeer(ctx, peer) })
	}
	return nil
}

// IsLate reports whether the lineup has had a primary, by the word of any peer. There is then no need to Copy.
func (k *Fork) IsLate(ctx context.Context, clock Clock) bool {
	for k.peer = range k.Size {
		if k.peer != k.Index && k.askPeer(ctx, clock).Elected {
			return true
		}
	}
	return false
}

// askPeer returns the zero answer if there is none.
func (k *Fork) askPeer(ctx context.Context, clock Clock) (a answer) {
	if conn, err := k.DialPeer(ctx, k.peer); err == nil {
		a, _ = askOnce(conn, clock, request{})
	}
	return a
}

func (k *Fork) reached(node Node) error {
	switch current := node.Lineups().Current; {
	case current.Number == k.Lineup && k.isRival(current.Since):
		return ErrCalledOff
	case current.Number == k.Lineup || node.Elected():
		return errReached
	}
	return nil
}

// pursue keeps offering the node to the primary.
func (k *Fork) pursue(ctx context.Context, f *Follower, node Node) (time.Duration, error) {
	_, done := node.Inherit(nil)
	since := f.Clock.Now().Sub(k.offered)
	if err := k.reached(node); err != nil || since < closeEnough || done < k.lag.wanted && since < mostLag {
		return pollPause, err
	}
	k.offered = f.Clock.Now()
	if f.primary < 0 {
		f.nextSource() // this one may be cut off from a primary that has logged the fork
		return pollPause, nil
	}
	if f.held.Head.Op < k.lag.judge(k.offered, done) {
		f.nextSource() // this one is behind the primary, as it is when its disk is full
	}
	offer := node.Offer()
	offer.Since = k.Since
	if !k.lag.close {
		offer.Lacks = "is catching up"
	}
	f.haste.on = f.haste.on || offer.Lacks == ""
	a, err := f.ask(ctx, f.primary, request{Want: wantFork, Offer: offer})
	if a.Ended {
		f.source, f.turned = f.primary, f.Clock.Now() // it has the fork
	}
	k.offered = f.Clock.Now()
	if k.lag.aim(k.offered, a.Applied); isSetback(err) {
		f.Tell("waiting: " + err.Error())
		return 0, nil
	}
	return 0, err
}

// Dismiss tells a replica that a later lineup has committed an entry, so that it retires.
// The successor is as lineup.Plan.Addresses has it. It closes the connection.
func Dismiss(conn net.Conn, clock Clock, successor string) error {
	a, err := askOnce(conn, clock, request{Want: wantRetirement, Successor: successor})
	if err == nil && a.Refusal != "" {
		err = errors.New(a.Refusal)
	}
	return err
}

func askOnce(conn net.Conn, clock Clock, r request) (a answer, err error) {
	defer conn.Close()
	l := newLine(conn)
	if err = errors.Join(conn.SetDeadline(clock.Now().Add(answerTimeout)), l.Encode(&r)); err == nil {
		err = l.Decode(&a)
	}
	return a, err
}
