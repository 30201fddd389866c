package replicaserver

import (
	"fmt"

	"corvale.example/harrowgate/internal/ops/admin"
	"corvale.example/harrowgate/internal/ops/config"
	"corvale.example/harrowgate/internal/replica/broker"
	"corvale.example/harrowgate/internal/replica/lineup"
	"corvale.example/harrowgate/internal/replica/vsr"
)

// checkSplit says why a group must not log a change that concerns a split, which may be nil.
func checkSplit(s *admin.Split, group int) error {
	if s != nil && s.Group != group {
		return fmt.Errorf("%w: this is not group %d", admin.ErrInvalid, s.Group)
	}
	return nil
}

// splitCommand returns the command of a change that concerns a split.
func splitCommand(s *admin.Split) []byte {
	switch {
	case s.Plan != nil:
		return broker.AppendPlanSplit(nil, s.Group, s.Plan.Wire(), s.Plan.Splits[len(s.Plan.Splits)-1].Lineup.Since)
	case s.Made != nil:
		return broker.AppendAdoptMap(nil, s.Group, s.Made.Wire())
	case s.CallOff.Parent == s.Group:
		return broker.AppendCallOff(nil, vsr.Lineup(s.CallOff.Lineup))
	}
	return broker.AppendEndTurn(nil, s.CallOff.Parent, vsr.Lineup(s.CallOff.Lineup))
}

// describeSplits adds to a status what the replica knows of splits.
func (s *server) describeSplits(status *admin.Status) {
	var known lineup.Splits
	var lineups lineup.State
	if s.enter(func() { known, lineups = s.node.Splits(), s.node.Lineups() }); known.Map == nil {
		return
	}
	status.Splits.GroupMap, _ = config.GroupMapOf(known.Map) // it was checked before it was logged
	status.Splits.Newborn = known.Newborn(&lineups)
	if known.Turn == nil {
		return
	}
	if planned, err := config.GroupMapOf(known.Turn); err == nil {
		status.Splits.Turn = &planned.Splits[len(planned.Splits)-1]
	}
}
