package moving

import (
	"context"
	"encoding/gob"
	"errors"
	"fmt"
	"io"
	"sync"
	"time"

	"corvale.example/harrowgate/internal/replica/lineup"
	"corvale.example/harrowgate/internal/replica/vsr"
)

// turnLife is how long a turn lasts after it was last asked for. After a take-over, that
// gives the primary time to see that the replica is away, before another may go.
const turnLife = 3 * time.Second

// asideFor is how long a primary that has stepped down for its move declines to lead, unless its mover hangs up.
// Its successor must last for turnLife, and might otherwise hand back sooner, every time.
const asideFor = 3 * turnLife

var errHandsOver = errors.New("its old machine is the primary, and hands over first")

// A Replica is the running replica behind a Source.
type Replica interface {
	State() State
	// IsShutOut reports whether a replica's certificates from before a time are refused.
	IsShutOut(replica int, since uint64) bool
	// CheckOthers fails unless this is the primary, and all replicas but one are in step. If that one is out
	// of step itself, so may a minority be that is excused, or whose movers are ready too: they would wait for each other.
	CheckOthers(ctx context.Context, but int, ready []int) error
	// CheckMove fails if a move was called off, or would not leave the group with that replica at this address.
	CheckMove(ctx context.Context, replica int, since uint64, address string) error
	// ShutOut commits the revocation of a replica's certificates from before a time.
	ShutOut(ctx context.Context, replica int, since uint64) error
	// StepDown begins a handover, after which the replica is no heir for so long.
	StepDown(aside time.Duration) error
	// StepBack ends that time.
	StepBack()
	// Lend is that of replica.Succession.
	Lend(index int, after vsr.Op, checkpoint bool)
	// HearOffer is that of replica.Succession.
	HearOffer(index int, offer lineup.Offer) error
	// Withdraw is that of replica.Succession.
	Withdraw(index int, theirs vsr.Lineup) (unforked func() bool)
	// Retire ends the replica for good, since a later lineup has committed an entry.
	Retire(successor string) error
}

// A Source serves followers.
type Source struct {
	Index   int // its own
	Replica Replica
	Disk    vsr.Disk
	Clock   Clock
	// Archive, which only taps need, reads some entries from the proved volume that has an op. It returns none if there is no such volume.
	Archive func(ctx context.Context, from vsr.Op) ([]vsr.Entry, error)

	mu        sync.Mutex
	asked     [vsr.MaxReplicas]time.Time // when each mover last asked for a turn
	turn      int                        // whose it is
	turnUntil time.Time
	view      vsr.View  // in which it was last asked for one
	viewSeen  time.Time // when it first was
}

// Serve answers the follower with an index until the connection fails.
func (s *Source) Serve(ctx context.Context, conn io.ReadWriter, mover int) {
	var next request
	var steppedDown bool
	var unforked func() bool
	defer func() {
		if steppedDown { // for a mover that has now gone
			s.Replica.StepBack()
		}
	}()
	for in, out := newRequests(conn), gob.NewEncoder(conn); ; {
		r, err := in.next()
		if err != nil {
			return
		}
		if r.Want == wantNext {
			r = next
		}
		if r.Want == wantWithdrawal {
			unforked = s.Replica.Withdraw(mover, r.Offer.Lineup)
		}
		a := answer{State: s.Replica.State(), Unforked: unforked != nil && unforked()}
		a.lendFork(r.Heir)
		if err := s.grant(ctx, mover, &r, &a); err != nil {
			a.Refusal, steppedDown = err.Error(), steppedDown || errors.Is(err, errHandsOver)
		}
		a.ShutOut = s.Replica.IsShutOut(mover, r.Since)
		s.lend(mover, &r, &a)
		if out.Encode(&a) != nil {
			return
		}
		next = r.following(&a)
	}
}

// lend has the replica keep what follows a piece. Otherwise a group that retains little could release it first, at every try.
func (s *Source) lend(mover int, r *request, a *answer) {
	switch {
	case a.ShutOut:
		s.Replica.Lend(mover, 0, false)
	case len(a.Chunk.Data) > 0:
		s.Replica.Lend(mover, a.Chunk.Op, true)
	case len(a.Entries) > 0:
		s.Replica.Lend(mover, r.Op-1, false)
	}
}

func (s *Source) grant(ctx context.Context, mover int, r *request, a *answer) (err error) {
	switch {
	case r.Want == wantState || r.Want == wantWithdrawal:
		return nil
	case r.Want == wantRetirement:
		return s.Replica.Retire(r.Successor)
	case r.Want == wantFork:
		return s.Replica.HearOffer(mover, r.Offer)
	case !a.Serving:
		return fmt.Errorf("replica %d is not serving", s.Index)
	case r.Want == wantEntries:
		return s.read(ctx, r, a)
	case r.Want == wantCheckpoint:
		if a.Chunk, err = s.Disk.CheckpointChunk(r.Op, r.Offset, pieceBytes); a.Chunk.Op > a.Applied {
			a.Chunk, err = vsr.Chunk{}, fmt.Errorf("replica %d has a checkpoint beyond what it may lend", s.Index)
		}
		return err
	case a.Primary != s.Index:
		return fmt.Errorf("replica %d is not the primary", s.Index)
	case s.Replica.IsShutOut(mover, r.Since):
		return nil
	}
	if err := s.Replica.CheckMove(ctx, mover, r.Since, r.Address); err != nil {
		return err
	}
	now := s.Clock.Now()
	ready, err := s.queue(mover, a.View, now)
	if err != nil {
		return err
	}
	if err := s.Replica.CheckOthers(ctx, mover, ready); err != nil {
		return err
	}
	if err := s.giveTurn(mover, now); err != nil {
		return err
	}
	if mover == s.Index {
		return errors.Join(errHandsOver, s.Replica.StepDown(asideFor))
	}
	return s.Replica.ShutOut(ctx, mover, r.Since)
}

// read gives only committed entries, since the copy could not take any back.
func (s *Source) read(ctx context.Context, r *request, a *answer) (err error) {
	if r.Op > a.Applied {
		return nil
	}
	var entries []vsr.Entry
	if r.Archived && r.Op < a.Keep && s.Archive != nil {
		entries, err = s.Archive(ctx, r.Op)
	}
	if len(entries) == 0 && err == nil {
		entries, err = s.Disk.Read(r.Op, pieceBytes)
	}
	for _, e := range entries {
		if e.Op <= a.Applied {
			a.Entries = append(a.Entries, e.Bytes)
		}
	}
	return err
}

// queue notes that a mover is ready, and returns the others that are. It is careful early in a view. The last primary
// may just have shut a machine out, or have stepped down for its own move, which must not be undone by this one doing the same.
func (s *Source) queue(mover int, view vsr.View, now time.Time) (others []int, _ error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if view != s.view {
		s.view, s.viewSeen = view, now
	}
	if now.Sub(s.viewSeen) < turnLife {
		return nil, errors.New("the primary is new")
	}
	s.asked[mover] = now
	for i, at := range s.asked {
		if i != mover && now.Sub(at) < turnLife {
			others = append(others, i)
		}
	}
	return others, nil
}

// giveTurn is for a mover that nothing else has held up since it asked. So none keeps a turn that it cannot use.
func (s *Source) giveTurn(mover int, asked time.Time) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.turn != mover && asked.Before(s.turnUntil) {
		return fmt.Errorf("replica %d takes over first", s.turn)
	}
	s.turn, s.turnUntil = mover, s.Clock.Now().Add(turnLife)
	return nil
}
