package groups

import (
	"fmt"
	"sync"

	"corvale.example/harrowgate/internal/ops/config"
	"corvale.example/harrowgate/internal/proto/wire"
)

// Doubts keeps an edge from a group that was salvaged while another was down. Such a group may lack one of its splits. It would then
// take the moved gateways' writes, and readers would pass the records that only the child has. An edge that knows of the split
// lets neither happen. So it waits until every other group's primary has told it of their splits, and while group 0 has a plan for that group.
// It does no I/O, and is safe for concurrent use.
type Doubts struct {
	listed int
	count  func() int

	mu        sync.Mutex
	primaries map[int]wire.Splits // by group
}

// NewDoubts takes the number of groups that the edge starts with. count says how many it has now.
func NewDoubts(listed int, count func() int) *Doubts {
	return &Doubts{listed: listed, count: count, primaries: map[int]wire.Splits{}}
}

// HearPrimary takes what a group's primary has last said of splits. The edge has acted on that already.
func (d *Doubts) HearPrimary(group int, m wire.Splits) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.primaries[group] = m
}

// Doubt says why the edge must not use such a group yet.
func (d *Doubts) Doubt(salvaged int) error {
	d.mu.Lock()
	defer d.mu.Unlock()
	for group := range d.listed {
		if _, heard := d.primaries[group]; !heard && group != salvaged {
			return config.UnheardError(group)
		}
	}
	if first := d.primaries[0]; first.Planned && salvaged != 0 {
		if plan := first.Map.SplitOf(d.count()); plan != nil && plan.Parent == salvaged {
			return config.LostPlanError(salvaged)
		}
	}
	return nil
}

// CheckLost fails unless a group's log has never given out a lineup's number. One that it has called off must not pass for a child that it has forgotten.
func (d *Doubts) CheckLost(parent, lineup int) error {
	d.mu.Lock()
	defer d.mu.Unlock()
	if m, heard := d.primaries[parent]; !heard {
		return fmt.Errorf("its parent, group %d, has yet to have a primary", parent)
	} else if lineup <= int(m.Given) {
		return fmt.Errorf("group %d has called its split off", parent)
	}
	return nil
}
