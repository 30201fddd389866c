package drill

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"time"

	"golang.org/x/sync/errgroup"

	"corvale.example/harrowgate/internal/lab/drill/link"
	"corvale.example/harrowgate/internal/lab/drill/record"
	"corvale.example/harrowgate/internal/lab/local"
	"corvale.example/harrowgate/internal/lab/scenario"
)

// This file performs scenario.Event.Meanwhile, which strikes the new replicas of a resize or a split.

func (s *saboteur) now() float64 { return time.Since(s.start).Round(time.Millisecond).Seconds() }

// meanwhile returns an event's further action as an event that strikes a primary now.
func (s *saboteur) meanwhile(e *scenario.Event) *scenario.Event {
	now := s.now()
	return &scenario.Event{At: scenario.Range{Lo: now, Hi: now}, Action: e.Meanwhile, On: scenario.OnReplicas, Selectors: []string{"primary"}, Length: e.Length}
}

// starter returns how to start an event's new replicas. The first is struck once it has begun to copy the log.
// The others start only then, so the fault surely comes before they take over.
func (s *saboteur) starter(ctx context.Context, e *scenario.Event) func([]*local.Replica) error {
	return func(made []*local.Replica) error {
		if e.Meanwhile == "" {
			return local.Each(made, (*local.Replica).Start)
		}
		if err := startCopying(ctx, made[0]); err != nil {
			return err
		}
		var others errgroup.Group
		others.Go(func() error { return local.Each(made[1:], (*local.Replica).Start) })
		fault := s.meanwhile(e)
		err := s.strike(ctx, fault, []*victim{{node: made[0].Node, replica: made[0]}}, 0)
		s.aiming.Lock()
		defer s.aiming.Unlock()
		s.faults = append(s.faults, record.Fault{At: fault.At.Lo, Until: s.now(), What: fmt.Sprintf("%s the new %s while it copies", fault.Action, made[0].Name)})
		return errors.Join(err, others.Wait())
	}
}

// startCopying starts a new replica, and waits until its data folder has some of the log.
func startCopying(ctx context.Context, r *local.Replica) error {
	err := r.Start()
	for ; err == nil; err = link.Sleep(ctx, 2*time.Millisecond) {
		if logs, _ := filepath.Glob(filepath.Join(r.Data, "log-*")); len(logs) > 0 {
			return nil
		}
	}
	return fmt.Errorf("%s has not begun to copy the log: %w", r.Name, err)
}

// strikeFirstPrimary is called once an event's new replicas have taken over.
func (s *saboteur) strikeFirstPrimary(ctx context.Context, working *errgroup.Group, e *scenario.Event) error {
	if e.Meanwhile == "" {
		return nil
	}
	return s.beginAll(ctx, working, s.meanwhile(e))
}
