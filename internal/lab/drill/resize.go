package drill

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"corvale.example/harrowgate/internal/lab/drill/record"
	"corvale.example/harrowgate/internal/lab/local"
	"corvale.example/harrowgate/internal/lab/scenario"
)

// resizeTimeout bounds the wait for new replicas to take over.
const resizeTimeout = 5 * time.Minute

func (s *saboteur) aimAt(replicas []*local.Replica) {
	s.victims[scenario.OnReplicas], s.gone = nil, nil
	for _, r := range replicas {
		s.victims[scenario.OnReplicas] = append(s.victims[scenario.OnReplicas], &victim{node: r.Node, replica: r})
	}
}

// resize returns once the new replicas have taken over. Other events strike the old ones until then.
func (s *saboteur) resize(ctx context.Context, working *errgroup.Group, e *scenario.Event) error {
	if slices.ContainsFunc(s.plan.clusterEvents(), func(other scenario.Event) bool {
		return other.At.Lo >= e.At.Lo && slices.Contains([]scenario.Action{scenario.Partition, scenario.Deafen, scenario.Wipe}, other.Action)
	}) {
		return errors.New("no partition, deafen or wipe may begin after a resize")
	}
	limited, cancel := context.WithTimeout(ctx, resizeTimeout)
	defer cancel()
	replicas, client, err := s.cluster.Resize(limited, s.group, e.Size, s.starter(limited, e))
	if err != nil {
		return fmt.Errorf("resize at %g s: %w", e.At.Lo, err)
	}
	s.aiming.Lock()
	s.aimAt(replicas)
	s.admin.Store(client)
	s.resized(client, e.Size)
	s.faults = append(s.faults, record.Fault{
		At: e.At.Lo, Until: s.now(), What: fmt.Sprintf("resize group %d to %d replicas", s.group, e.Size),
	})
	s.aiming.Unlock()
	return s.strikeFirstPrimary(ctx, working, e)
}
