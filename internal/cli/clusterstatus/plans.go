package clusterstatus

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"

	"corvale.example/harrowgate/internal/cli"
	"corvale.example/harrowgate/internal/ops/admin"
	"corvale.example/harrowgate/internal/ops/config"
	"corvale.example/harrowgate/internal/proto/wire"
)

// awaitedPlans holds the moves, resize and split of one group that a wait is for: those that the operator's folder
// has, or else the first that the wait sees. A group looks well again once a plan is called off, but the wait must
// then fail, since its operator would go on to delete the replicas that still serve.
type awaitedPlans struct {
	moves  [wire.MaxReplicas]config.Residence
	resize *config.Lineup
	split  *config.Split
}

// plansOfFolder returns an element for each group that there can be.
func plansOfFolder(op *cli.Operator) []awaitedPlans {
	plans := make([]awaitedPlans, wire.MaxGroups)
	for place := range op.Cluster.Replicas {
		group, index := op.Cluster.Seat(place)
		plans[group.Index].resize = op.Cluster.Planned(group.Index)
		if op.Cluster.IsMoving(place, config.Residence{}) {
			plans[group.Index].moves[index] = op.Cluster.Destination(place)
		}
	}
	if s := op.Filed.Splitting; s != nil {
		plans[s.Parent].split = &s.Split
	}
	return plans
}

// note adds the plans that a primary says are under way.
func (a *awaitedPlans) note(group int, primary *admin.Status) {
	for _, p := range primary.MovePlans {
		if !p.CalledOff && a.moves[p.Index].Since <= primary.Arrived(p.Index).Since {
			a.moves[p.Index] = p.Residence
		}
	}
	if a.resize == nil || a.resize.Number <= primary.Lineups.Own {
		a.resize = primary.Lineups.Next
	}
	if turn := primary.Splits.Turn; turn != nil && turn.Parent == group {
		a.split = cmp.Or(a.split, turn)
	}
}

// calledOff describes the awaited plans that a survey shows will never happen.
func calledOff(op *cli.Operator, a *awaitedPlans, s Report, except []string) (ended []string) {
	if s.Primary == nil {
		return nil
	}
	primary, group := s.mostAdvanced(), s.OfGroup.Index
	// The command that takes a plan out of the folder would also call off any that has replaced it, so it is then not advised.
	add := func(what string, advise bool, command string) {
		if advise {
			what += adviseCallOff(op, command)
		}
		ended = append(ended, what)
	}
	for _, p := range s.MovePlans() {
		to, name := a.moves[p.Index], s.ReplicaName(p.Index)
		if to.Since > s.Arrived(p.Index).Since && p.Ends(to.Since) && !slices.Contains(except, name) {
			add(fmt.Sprintf("the move of %s to %s was called off, so KEEP its old machine running", name, config.Host(to.Peer)),
				p.CalledOff && to.Since == op.Cluster.MovedAt[name], "move "+name)
		}
	}
	if l, log := a.resize, primary.Lineups; l != nil && log.Successor == nil && log.Own < l.Number && l.Number <= log.Given && (log.Next == nil || log.Next.Since != l.Since) {
		add(fmt.Sprintf("the resize onto %s was called off, so KEEP the old replicas running", strings.Join(l.Hosts(), ",")),
			log.Next == nil && op.Cluster.Planned(group) != nil, fmt.Sprintf("resize %d --group %d", len(s.Replicas), group))
	}
	if split, log := a.split, primary.Splits; split != nil && split.Lineup.Number <= primary.Lineups.Given && !split.Is(log.Turn) && !log.Has(split) {
		add(fmt.Sprintf("the split onto %s was called off", strings.Join(split.Lineup.Hosts(), ",")),
			log.Turn == nil && op.Filed.Splitting != nil, fmt.Sprint("split ", group))
	}
	return ended
}

// checkPlans takes in a survey's plans, and fails if one that is awaited has been called off.
func checkPlans(op *cli.Operator, a *awaitedPlans, s Report, except []string) error {
	if ended := calledOff(op, a, s, except); len(ended) > 0 {
		return errors.New(strings.Join(ended, "\n"))
	}
	if s.Primary != nil {
		a.note(s.OfGroup.Index, &s.Replicas[*s.Primary].Status)
	}
	return nil
}

func adviseCallOff(op *cli.Operator, command string) string {
	return fmt.Sprintf("; ask for it again, or accept that with: harrowgate %s --call-off --dir %s", command, cli.ShellWords(op.Cluster.Dir))
}
