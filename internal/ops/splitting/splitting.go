// Package splitting makes the operator's decisions about a split: whether it may begin, who must stay,
// which folders it needs, and what a repeated command means. The replicas do the rest: see lineup.Splits.
package splitting

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"time"

	"corvale.example/harrowgate/internal/ops/admin"
	"corvale.example/harrowgate/internal/ops/config"
	"corvale.example/harrowgate/internal/ops/folders"
	"corvale.example/harrowgate/internal/ops/layout"
	"corvale.example/harrowgate/internal/ops/registry"
	"corvale.example/harrowgate/internal/ops/resizing"
	"corvale.example/harrowgate/internal/proto/wire"
)

// A Parent is a group that may be split. The caller holds its folder's lock.
type Parent struct {
	resizing.Group
	First *admin.Client // of group 0, which gives splits their turns
}

// A Wish is what an operator asks for.
type Wish struct {
	resizing.Wish
	Commands []string // the cluster's prefixes of commands
	Stay     []string // names that the parent keeps: see Survey
	Keep     []string // those of them that the operator has named
	Into     int      // the new group, or 0 for whichever is next
	All      bool     // see wire.GroupSplit
	// Force lets gateways move that earlier splits kept, if there is no room to keep them again.
	Force bool
}

func (p *Parent) index() int { return p.Client.Group.Index }

func (p *Parent) primary() *admin.Status { return &p.Overview.Replicas[*p.Overview.Primary].Status }

// Made returns the group that an earlier run of a wish has made, or 0 if there is none. A wish that
// names no group is that of the parent's latest split, unless it has other hosts or another split is planned.
func (p *Parent) Made(w Wish) (int, error) {
	m := p.Cluster.Map()
	child := w.Into
	if own := p.Cluster.Splitting; child == 0 && (own == nil || own.Parent != p.index() || len(w.Hosts) > 0) {
		count, _ := m.LastSplit(p.index())
		child = count - 1
	}
	s := m.SplitOf(child)
	switch {
	case s != nil && s.Parent == p.index() && (s.All || !w.All) && (len(w.Hosts) == 0 || layout.SameHosts(w.Hosts, p.Cluster.Splits[child-m.Roots].Lineup.Hosts())):
		return child, nil
	case w.Into != 0 && w.Into != m.Count():
		return 0, fmt.Errorf("nothing was changed, since the next split makes group %d, and not group %d", m.Count(), w.Into)
	}
	return 0, nil
}

// Split plans the split that a wish describes, in place of any other of this folder's, and returns the cluster as it will be. It may be repeated.
func (p *Parent) Split(ctx context.Context, w Wish) (next config.Cluster, calledOff *config.Cluster, err error) {
	turn, err := p.turn(ctx)
	if err == nil && turn != nil && p.isVoid(turn) {
		calledOff, err = p.callOff(ctx, turn)
		turn = nil
	}
	own := p.ownPlan()
	switch {
	case err != nil:
		return next, nil, err
	case turn != nil && turn.Parent != p.index():
		return next, nil, fmt.Errorf(`group %d is being split; let that finish, or run "harrowgate split %[1]d --call-off"`, turn.Parent)
	case turn != nil && !turn.Is(own):
		return next, nil, fmt.Errorf("another operator is splitting the group, onto %s; let that finish, or add --call-off", strings.Join(turn.Lineup.Hosts(), ","))
	case own != nil && (len(w.Hosts) == 0 || layout.SameHosts(w.Hosts, own.Lineup.Hosts())) &&
		own.All == w.All && slices.Equal(own.Stay, p.stay(w)) && slices.Equal(p.Cluster.Splitting.Commands, w.Commands):
		return p.Cluster.AfterSplitting(), calledOff, p.announce(ctx)
	}
	plan, err := p.design(w)
	if err != nil {
		return next, nil, fmt.Errorf("nothing was changed: %w", err)
	}
	if own != nil {
		if calledOff, err = p.callOff(ctx, own); err != nil {
			return next, nil, err
		}
	}
	if err := folders.PlanSplit(&p.Cluster, plan, w.CopyRate, p.Running); err != nil {
		return next, calledOff, fmt.Errorf("%w; it is safe to run this again", err)
	}
	return p.Cluster.AfterSplitting(), calledOff, p.announce(ctx)
}

// turn returns the split that is under way, by the parent's log or by that of group 0.
func (p *Parent) turn(ctx context.Context) (*config.Split, error) {
	first, err := p.First.Primary(ctx)
	if err != nil {
		return nil, fmt.Errorf("a split needs group 0: %w", err)
	}
	var turn *config.Split
	for _, known := range []admin.Splits{first.Splits, p.primary().Splits} {
		if len(known.Splits) > len(p.Cluster.Splits) {
			return nil, fmt.Errorf("group %d has just been split; nothing was changed", known.Splits[len(known.Splits)-1].Parent)
		} else if len(known.Splits) == len(p.Cluster.Splits) { // otherwise its turn is of a split that has happened
			turn = cmp.Or(known.Turn, turn)
		}
	}
	return turn, nil
}

// isVoid reports whether the parent's log shows that a split, which has not happened, never will. Its lineup's number may be a resize's by now.
func (p *Parent) isVoid(s *config.Split) bool {
	log := p.primary()
	return s.Parent == p.index() && s.Lineup.Number <= log.Lineups.Given && !s.Is(log.Splits.Turn)
}

// ownPlan returns the split of this parent whose folders this operator has made, if that can still happen.
func (p *Parent) ownPlan() *config.Split {
	own, log := p.Cluster.Splitting, p.primary()
	if own != nil && own.Parent == p.index() && (own.Lineup.Number > log.Lineups.Given || own.Is(log.Splits.Turn)) {
		return &own.Split
	}
	return nil
}

// stay returns the keys that the split lists: those of Stay that would move, those of Keep in any case, so
// that later splits know of them, and those that the parent's earlier splits listed and that would move now.
func (p *Parent) stay(w Wish) []config.ID {
	before := p.Cluster.Map()
	m := before.With(wire.GroupSplit{Parent: p.index(), All: w.All})
	var keys []config.ID
	for _, name := range w.Stay {
		if wire.Owner(m, name) == m.Count()-1 {
			keys = append(keys, wire.KeyOf(name))
		}
	}
	all := slices.Clone(keys)
	for _, name := range w.Keep {
		if wire.Owner(before, name) == p.index() {
			all = append(all, wire.KeyOf(name))
		}
	}
	for _, s := range before.Splits {
		for _, key := range s.Stay {
			if s.Parent == p.index() && m.Moves(m.Count()-1, &key) {
				all = append(all, key)
			}
		}
	}
	if all = inOrder(all); w.Force && len(all) > p.roomToStay() {
		return inOrder(keys)
	}
	return all
}

func inOrder(keys []config.ID) []config.ID {
	slices.SortFunc(keys, func(a, b config.ID) int { return wire.CompareKeys(a, b) })
	return slices.Compact(keys)
}

// roomToStay returns how many keys the next split may list.
func (p *Parent) roomToStay() int {
	room := wire.MaxStay
	for _, s := range p.Cluster.Splits {
		room -= len(s.Stay)
	}
	return room
}

// design returns the plan for a wish, or why there must be none.
func (p *Parent) design(w Wish) (plan config.Splitting, err error) {
	c, log := p.Cluster, p.primary()
	switch {
	case c.GroupCount() == wire.MaxGroups:
		return plan, fmt.Errorf("the cluster has %d groups, which is the most", wire.MaxGroups)
	case c.Map().Emptied(p.index()):
		return plan, fmt.Errorf("group %d has only commands, which no split divides; split another group", p.index())
	case log.Lineups.Next != nil:
		return plan, errors.New("the group is being resized; let that finish, or call it off")
	case log.Splits.Newborn != 0:
		return plan, fmt.Errorf("group %d has just split from this one, and does not serve yet", log.Splits.Newborn)
	case len(w.Hosts) == 0 && w.Addresses == nil:
		return plan, fmt.Errorf("list all %d hosts of the new group with --replicas", w.Size)
	case log.RestoreUnfinished:
		return plan, errors.New(`the group has been restored; run "harrowgate restore finish" first`)
	}
	plan = config.Splitting{Commands: w.Commands, Split: config.Split{Parent: p.index(), All: w.All, ID: c.History(p.index()), Stay: p.stay(w)}}
	if plan.Lineup, err = p.Design(w.Wish); err != nil {
		return plan, err
	}
	if len(plan.Stay) > p.roomToStay() {
		return plan, fmt.Errorf("%d gateways must stay, and splits can keep only %d more; issue writers of commands again with fewer topics, revoke their old "+
			"certificates, and add --force to let those move that only earlier splits have kept", len(plan.Stay), p.roomToStay())
	}
	c.Splitting = &plan
	for hasFolder(c.AfterSplitting()) { // of another group's split that was called off
		plan.Lineup.Number++
	}
	return plan, c.AfterSplitting().Validate()
}

// hasFolder reports whether the last group's first replica has one.
func hasFolder(c config.Cluster) bool {
	_, err := os.Stat(c.ReplicaDir(c.Place(c.GroupCount()-1, 0)))
	return err == nil
}

// announce logs the folder's plan: first in group 0, which refuses it if another has the turn.
func (p *Parent) announce(ctx context.Context) error {
	planned := p.Cluster.AfterSplitting().GroupMap()
	for _, group := range slices.Compact([]*admin.Client{p.First, p.Client}) {
		if _, err := group.Commit(ctx, admin.Change{Split: &admin.Split{Group: group.Group.Index, Plan: &planned}}); err != nil {
			return fmt.Errorf("the folders are made, but group %d has not accepted the split (%w); run this again", group.Group.Index, err)
		}
	}
	return nil
}

// CallOff ends the parent's split that the logs or the folder plan, and returns the cluster as it would have been. It may be repeated.
func (p *Parent) CallOff(ctx context.Context) (*config.Cluster, error) {
	turn, err := p.turn(ctx)
	if err != nil {
		return nil, err
	}
	if turn == nil || turn.Parent != p.index() {
		turn = nil
		if own := p.Cluster.Splitting; own != nil && own.Parent == p.index() {
			turn = &own.Split
		}
	}
	if turn != nil {
		return p.callOff(ctx, turn)
	}
	if count, _ := p.Cluster.Map().LastSplit(p.index()); count > p.index()+1 {
		return nil, fmt.Errorf("no split of group %d is planned, and it is too late to call off the one that made group %d: leave its replicas running", p.index(), count-1)
	}
	return nil, nil
}

// callOff tells the parent first, since only its log can say that the split will never happen.
func (p *Parent) callOff(ctx context.Context, s *config.Split) (*config.Cluster, error) {
	groups := slices.Compact([]*admin.Client{p.Client, p.First})
	if p.isVoid(s) {
		groups = groups[1:]
	}
	for _, group := range groups {
		change := admin.Split{Group: group.Group.Index, CallOff: &admin.CalledOffSplit{Parent: s.Parent, Lineup: s.Lineup.Number}}
		if _, err := group.Commit(ctx, admin.Change{Split: &change}); err != nil {
			return nil, p.explainCallOff(ctx, err)
		}
	}
	if err := registry.Of(p.Cluster).RecordCallOff(s.Parent, s.Lineup.Number); err != nil {
		return nil, err
	}
	planned := p.Cluster
	planned.Splitting = &config.Splitting{Commands: planned.CommandPrefixes(), Split: *s}
	if own := p.Cluster.Splitting; own == nil || !own.Is(s) {
		return new(planned.AfterSplitting()), nil
	}
	p.Cluster.Splitting = nil
	return new(planned.AfterSplitting()), p.Cluster.Save()
}

func (p *Parent) explainCallOff(ctx context.Context, failure error) error {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), time.Second)
	defer cancel()
	if now, err := p.Client.Primary(ctx); err == nil && len(now.Splits.Splits) > len(p.Cluster.Splits) {
		return fmt.Errorf("it is too late to call the split off, since group %d has its gateways: leave its replicas running", p.Cluster.GroupCount())
	}
	return fmt.Errorf("the split may NOT be called off (%w); run this again", failure)
}

// Progress says what a split of a group is waiting for, or "" if none is under way. The cluster is as admin.Serving gave it.
func Progress(ctx context.Context, c config.Cluster, group int, o admin.Overview) string {
	if o.Primary == nil {
		return ""
	}
	log := o.Replicas[*o.Primary].Status
	known := log.Splits
	switch c = c.WithSplits(known.GroupMap); {
	case known.Newborn != 0:
		return fmt.Sprintf("group %d has its gateways, and has yet to serve them: %s", known.Newborn, resizing.Awaited(ctx, c, known.Newborn, c.Lineup(known.Newborn)))
	case known.Turn != nil && known.Turn.Parent == group && len(known.Splits) == len(c.Splits):
		return resizing.Awaited(ctx, c.WithSplits(known.With(*known.Turn)), c.GroupCount(), known.Turn.Lineup)
	case c.Splitting != nil && c.Splitting.Parent == group && c.Splitting.Lineup.Number > log.Lineups.Given:
		return `"harrowgate split" was interrupted, so run it again`
	}
	return ""
}
