package replica

import (
	"corvale.example/harrowgate/internal/proto/wire"
	"corvale.example/harrowgate/internal/replica/broker"
	"corvale.example/harrowgate/internal/replica/budget"
	"corvale.example/harrowgate/internal/replica/capacity"
)

// Records that are smaller than their readers' steps make the log grow as they are read. So while such records hold
// the log, each replica sets aside what those steps will take, and is full that much sooner. The estimate takes
// all records in a stretch to be those readers', so the keeper first tries whether the unread ones can be kept.

// stepsPrecision is the part of the backlog that may be read or added before the steps are estimated again.
const stepsPrecision = 128

// A stepsForecast is an estimate of what the steps will take beyond their part of the reserve. It belongs to vsr.LaneApply.
type stepsForecast struct {
	budget     int64
	held, head wire.Commit
	positions  int
	bytes      int64
}

func (f *stepsForecast) of(state *broker.Broker, a *applied) int64 {
	held, positions, reserve := state.HeldFrom(), a.gauges[capacity.Positions].Used, budget.Reserve(f.budget)
	// An archive or a size limit frees the log without a reader.
	if a.archive.Store != "" || a.keeping.Limit > 0 || a.keeping.Behind(held) < KeptLimit(f.budget) {
		*f = stepsForecast{budget: f.budget}
		return 0
	}
	moved := a.skips.Between(f.held, held) + a.skips.Between(f.head, a.commit)
	if moved > a.skips.Between(held, a.commit)/stepsPrecision || held < f.held || positions < f.positions {
		f.held, f.head, f.bytes = held, a.commit, max(0, state.StepBytes(reserve/segmentPart)-reserve/8)
	}
	f.positions = positions
	return f.bytes
}

// keptBesideSteps lowers Limits.KeepBytes some time before the keeper must judge the backlog, so that the sweep has
// reached all that it surveys. That changes in steps, since each change is logged.
func (n *Node) keptBesideSteps(usual int64) int64 {
	if !n.budget.StepsLeaveUnder(4) {
		return usual
	}
	step := max(1, KeptLimit(n.config.DiskBudget)/2)
	return min(usual, max(0, n.applied.keeping.Behind(0)/step-4)*step)
}
