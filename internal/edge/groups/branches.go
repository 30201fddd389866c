package groups

import (
	"context"
	"time"

	"corvale.example/harrowgate/internal/proto/wire"
)

const (
	// branchesEvery is how often an edge looks for branches whose subscriptions have ended.
	branchesEvery = 2 * time.Second
	// branchesPatience bounds one step of that, so that a group which has stopped delays the others little.
	branchesPatience = 2 * time.Second
)

// SweepBranches deletes the positions that consumers' ended MQTT subscriptions have left outside the first
// group, until ctx ends: see wire.MQTTBranch. Every edge does so, however the subscriptions came to end.
func (l *Live) SweepBranches(ctx context.Context) {
	ticker := time.NewTicker(branchesEvery)
	defer ticker.Stop()
	for {
		select {
		case <-ctx.Done():
			return
		case <-ticker.C:
		}
		if set := l.Now().Set; len(set) > 1 {
			set.sweepBranches(ctx)
		}
	}
}

func (s Set) sweepBranches(ctx context.Context) {
	lists, some := make([][]wire.MQTTListed, len(s)), false
	for group, g := range s {
		lists[group], _ = g.mqttPositions(ctx, 0)
		some = some || len(lists[group]) > 0
	}
	// A branch is made only after its position. So a later list of the first group has that position, unless it is gone for good.
	if !some || !s[0].listsPositions() || !s[:1].Confirm(ctx, branchesPatience) {
		return
	}
	first, whole := s[0].mqttPositions(ctx, s[0].lastCommit())
	for group := 0; whole && group < len(s); group++ {
		for _, branch := range abandonedBranches(lists[group], first) {
			if !s[group].deletePosition(ctx, branch) {
				break
			}
		}
	}
}

// abandonedBranches returns those of a group's positions that no subscription will use, given a later list of the first group's.
func abandonedBranches(list, first []wire.MQTTListed) (abandoned []wire.MQTTListed) {
	live, inherited := map[wire.MQTTListed]bool{}, map[wire.MQTTListed]bool{}
	for _, position := range first {
		live[position] = true
	}
	for _, position := range list {
		inherited[position] = true
	}
	for _, branch := range list {
		root := branch
		if name, made, ok := wire.ParseMQTTBranch(branch.Name); ok {
			root.Name, root.Made = name, made
		}
		// A salvage gives a group the others' names, and so can put a branch beside the position that serves as one.
		if !live[root] || root != branch && inherited[root] {
			abandoned = append(abandoned, branch)
		}
	}
	return abandoned
}

func (g Group) listsPositions() bool {
	defer g.Hub.Unlock()
	return g.Hub.Core.Uplink.Ready(g.Hub.Lock()) == nil
}

func (g Group) lastCommit() wire.Commit {
	g.Hub.Lock()
	defer g.Hub.Unlock()
	return g.Hub.Core.Uplink.Commit()
}

// mqttPositions lists them as they were at a commit number or later, or else reports false.
func (g Group) mqttPositions(ctx context.Context, least wire.Commit) (list []wire.MQTTListed, whole bool) {
	for after := ""; g.listsPositions(); after = list[len(list)-1].Name {
		step, cancel := context.WithTimeout(ctx, branchesPatience)
		page := ask(step, g, &wire.Command{Kind: wire.KindMQTTPositions, Body: []byte(after)}, func(a *wire.Answer) *[]wire.MQTTListed {
			if page, err := wire.DecodeMQTTPositions(a.MQTT); err == nil && a.Result == wire.OK && a.Commit >= least {
				return &page
			}
			return nil
		})
		if cancel(); page == nil {
			break
		}
		if list = append(list, *page...); len(*page) < wire.MaxMQTTPositions {
			return list, true
		}
	}
	return nil, false
}

// deletePosition spares any position of the same name that is made later. It reports whether the group has answered.
func (g Group) deletePosition(ctx context.Context, position wire.MQTTListed) bool {
	ctx, cancel := context.WithTimeout(ctx, branchesPatience)
	defer cancel()
	body := wire.Frame((&wire.Position{Op: wire.PositionDelete, Commit: position.Made, Name: []byte(position.Name)}).Append(nil)).Body()
	cmd := wire.Command{Kind: wire.KindPosition, Heard: max(1, g.lastHeard()), Key: wire.KeyOf(position.Owner), Name: []byte(position.Owner), Body: body}
	return ask(ctx, g, &cmd, func(*wire.Positioned) bool { return true })
}
