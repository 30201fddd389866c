package salvage

import (
	"errors"

	"corvale.example/harrowgate/internal/ops/config"
	"corvale.example/harrowgate/internal/replica/vsr"
)

// A group that took the gateways of a finished split back would share them with that split's child, and a whole cluster would drop the child.
// Silence does not show that a planned split never happened, so only the operator can say so.
var errSplitUnknown = errors.New("nothing was salvaged, since a split of this group was under way, and nothing shows whether it has happened. " +
	"Start the split's new replicas and the edges, or put the names.bin of a new replica beside the data, and run this again. " +
	"If it has not happened, or its new replicas are lost too, give --without-split")

// A splitInDoubt is a plan for the survivor's group that the cluster's map lacks.
type splitInDoubt struct {
	lineup vsr.Lineup // 0 if only the survivor's log can have one
	denied bool       // by the operator
}

// splitInDoubt looks in the folder, and in what the running replicas have said.
func (s Survivor) splitInDoubt(c config.Cluster) splitInDoubt {
	var plans []*config.Split
	if c.Splitting != nil {
		plans = append(plans, &c.Splitting.Split)
	}
	for _, known := range s.Splits {
		if known.Turn != nil && len(known.Splits) == len(c.Splits) { // otherwise its turn is of a split that has happened
			plans = append(plans, known.Turn)
		}
	}
	group, _ := c.Seat(s.Place)
	doubt := splitInDoubt{denied: s.NoSplit}
	for _, plan := range plans {
		if plan.Parent == group.Index && plan.Lineup.Number > c.Lineup(group.Index).Number { // a later resize shows that it was called off
			doubt.lineup = max(doubt.lineup, vsr.Lineup(plan.Lineup.Number))
		}
	}
	return doubt
}
