package drill

import (
	"context"
	"fmt"
	"slices"
	"time"

	"corvale.example/harrowgate/internal/lab/drill/link"
	"corvale.example/harrowgate/internal/lab/drill/record"
	"corvale.example/harrowgate/internal/lab/scenario"
)

const rebuildPoll = 200 * time.Millisecond

// awaitRebuild returns once a spare has taken the place of a replica that is lost for good. Later events strike that spare.
func (s *saboteur) awaitRebuild(ctx context.Context, index int) error {
	ctx, cancel := context.WithTimeout(ctx, scenario.Seconds(s.plan.HealAfter)+resizeTimeout)
	defer cancel()
	s.aiming.Lock()
	lost := s.victims[scenario.OnReplicas][index]
	s.aiming.Unlock()
	for began := 0.0; ; {
		primary, err := s.admin.Load().Primary(ctx)
		if err == nil {
			err = link.Sleep(ctx, rebuildPoll)
		}
		if err != nil {
			return fmt.Errorf("replica %d was not rebuilt: %w", index, err)
		}
		if h := primary.Healing; began == 0 && h != nil && h.Rebuild != nil && h.Rebuild.Index == index {
			began = s.now()
		}
		if seat := s.cluster.Seat(s.group, index); seat != nil && seat.Node != lost.node && primary.Standings[index].Trouble == "" {
			s.aiming.Lock()
			defer s.aiming.Unlock()
			victims := slices.Clone(s.victims[scenario.OnReplicas]) // actions that are under way keep the old list
			victims[index] = &victim{node: seat.Node, replica: seat}
			s.victims[scenario.OnReplicas], s.gone = victims, slices.DeleteFunc(s.gone, func(i int) bool { return i == index })
			s.faults = append(s.faults, record.Fault{At: began, Until: s.now(), What: fmt.Sprintf("rebuild of %s on a spare", lost.node.Name)})
			return nil
		}
	}
}
