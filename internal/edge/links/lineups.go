package links

import (
	"context"
	"crypto/tls"
	"fmt"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"corvale.example/harrowgate/internal/base/nowait"
	"corvale.example/harrowgate/internal/edge"
	"corvale.example/harrowgate/internal/edge/uplink"
	"corvale.example/harrowgate/internal/ops/config"
	"corvale.example/harrowgate/internal/proto/wire"
)

// A lineup is the replicas to which one set of links goes. There are two while the group is being resized.
type lineup struct {
	number   uint16
	book     *config.Book
	failures [wire.MaxReplicas]atomic.Int64 // of dials
	linked   [wire.MaxReplicas]atomic.Bool
	hearsay  hearsay
	// serving is closed once the links may take frames from the core.
	serving chan struct{}

	described wire.Lineup
	stop      context.CancelFunc // nil until its links run
}

func (s *Links) open(m wire.Lineup) (*lineup, error) {
	book, err := s.config.OpenBookOf(s.hub.Core.Group().Index, m)
	if err == nil {
		book.SaveLater(func() { nowait.Send(s.unsaved) })
	}
	m.Begun = false
	return &lineup{number: m.Number, book: book, serving: make(chan struct{}), described: m}, err
}

func (l *lineup) is(m wire.Lineup) bool {
	m.Begun = false
	return l != nil && l.described == m
}

// Run keeps a link to each replica, for batches and its state, until ctx ends or
// the edge proves to be configured for another size of cluster.
func (s *Links) Run(ctx context.Context) error {
	running, ctx := errgroup.WithContext(ctx)
	start := func(to *lineup) {
		if to == nil || to.stop != nil {
			return
		}
		ctx, stop := context.WithCancel(ctx)
		to.stop = stop
		for index := range to.book.Len() {
			running.Go(func() error {
				return (&link{Links: s, lineup: to, index: index, keysDue: make(chan struct{}, 1)}).run(ctx)
			})
		}
	}
	kept := s.wanted()
	running.Go(func() error { s.keepSaving(ctx, kept); return nil })
	running.Go(func() error { return s.followLineups(ctx, start) })
	return running.Wait()
}

// followLineups keeps links to the lineups that the core wants.
func (s *Links) followLineups(ctx context.Context, start func(*lineup)) error {
	var next *lineup
	for {
		wanted, had := s.wanted(), []*lineup{s.current.Load(), next}
		current, err := s.reuse(had, wanted.Current)
		if err != nil {
			return fmt.Errorf("the group has new replicas, which this edge cannot use: %w", err)
		}
		if next, err = s.reuse(had, wanted.Next); err != nil {
			s.hub.Log.Warn("cannot link to the group's next replicas", "error", err)
		}
		if current != had[0] {
			s.turnTo(current)
			s.hub.Log.Info("other replicas have taken over", "lineup", current.number, "replicas", current.book.Len())
		}
		start(current)
		start(next)
		for _, old := range had {
			if old != nil && old != current && old != next && old.stop != nil {
				old.stop()
			}
		}
		nowait.Send(s.unsaved)
		select {
		case <-ctx.Done():
			return nil
		case <-s.resized:
		}
	}
}

func (s *Links) wanted() uplink.Lineups {
	s.hub.Lock()
	defer s.hub.Unlock()
	return s.hub.Core.Uplink.Lineups()
}

// reuse returns the one of some lineups that a frame describes, or else a new one. It is nil for a frame without replicas.
func (s *Links) reuse(had []*lineup, m wire.Lineup) (*lineup, error) {
	for _, l := range had {
		if l.is(m) {
			return l, nil
		}
	}
	if m.Size == 0 {
		return nil, nil
	}
	l, err := s.open(m)
	if err != nil {
		return nil, err
	}
	return l, nil
}

func (s *Links) turnTo(l *lineup) {
	var old *config.Book
	if former := s.current.Swap(l); former != nil {
		old = former.book
	}
	s.hosts.replace(old, l.book)
	close(l.serving)
}

// Count returns the number of replicas that serve the group.
func (s *Links) Count() int { return s.current.Load().book.Len() }

// Dial connects to one of them, and checks that it is that replica.
func (s *Links) Dial(ctx context.Context, index int) (*tls.Conn, error) {
	return s.dialIn(ctx, s.current.Load(), index)
}

// CheckCurrent refuses a machine that a replica has left, or whose certificate is revoked.
func (s *Links) CheckCurrent(index int, id edge.Identity) error {
	return s.checkIn(s.current.Load(), index, id)
}
