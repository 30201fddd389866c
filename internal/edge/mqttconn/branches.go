package mqttconn

import (
	"math"
	"slices"

	"corvale.example/harrowgate/internal/proto/cursor"
	"corvale.example/harrowgate/internal/proto/wire"
)

// A gateway reads only the first group, which has its commands. A consumer reads them all, so each of its subscriptions
// has a branch for every other group. A branch is a subscription of its own in subscriber.list, with its own reader and position,
// which the client and the session know nothing of. Records keep their order within a group, so no group waits for another.
type branch struct {
	group int
	trunk *subscription // the one in the first group; nil for that itself
	// splitAt is the group's latest split. The position must pass that even if no record
	// comes, or it would for ever hold the records of gateways that are now another group's.
	splitAt wire.Commit
}

// readGroups is the groups that a connection reads, and how they have split.
type readGroups struct{ wire.Groups }

// A Position is an operation on a position in one group.
type Position struct {
	Group int
	wire.Position
}

func (s *subscription) root() *subscription {
	if s.trunk != nil {
		return s.trunk
	}
	return s
}

// family returns a subscription's trunk and all the branches of that, by group.
func (l subscriptionList) family(s *subscription) []*subscription {
	return slices.DeleteFunc(slices.Clone(l), func(other *subscription) bool { return other.root() != s.root() })
}

// elsewhere reports whether a subscription reads another group than the session's.
func (sub *subscriber) elsewhere(s *subscription) bool {
	return sub.config.ReadsElsewhere || s.group != 0
}

// addBranches follows the making of a subscription.
func (sub *subscriber) addBranches(trunk *subscription) {
	for group := 1; group < int(sub.groups.Count); group++ {
		s := sub.newBranch(trunk, group)
		sub.expectRepeats(s)
	}
	sub.noteSplits()
}

// newBranch adds a copy of a subscription for another group.
func (sub *subscriber) newBranch(model *subscription, group int) *subscription {
	s := new(*model)
	sub.lastReader++
	s.group, s.trunk, s.reader, s.unlisted = group, model.root(), sub.lastReader, false
	s.positions, s.unacknowledged = slices.Clone(s.positions), slices.Clone(s.unacknowledged)
	if model.recall != nil { // the model sends the page that it has, and both groups go on from there
		s.recall = &recall{page: wire.MQTTRetainedPage{Next: model.recall.page.Next}, whole: model.recall.whole, usedAt: sub.now}
	}
	sub.list = append(sub.list, s)
	return s
}

func (sub *subscriber) noteSplits() {
	for group := sub.groups.Roots(); group < int(sub.groups.Count); group++ {
		origin, _ := sub.groups.Origin(group)
		for _, s := range sub.list {
			if s.group == group || s.group == int(origin.Parent) {
				s.splitAt = origin.At
			}
		}
	}
}

// followSplits gives each subscription a branch for every group that a split has added. It returns Effects.Groups.
func (sub *subscriber) followSplits() (groups int) {
	if sub.config.Groups == nil || sub.config.Groups().Count() == int(sub.groups.Count) {
		return int(sub.groups.Count)
	}
	sub.groups.Groups = sub.config.Groups().ForReaders()
	if len(sub.highestSent) > 0 {
		sub.highestSent = cursor.Grow(sub.highestSent, sub.groups.Groups, func(sent wire.Commit, origin wire.Origin, _ int) wire.Commit { return min(sent, origin.At) })
	}
	for _, s := range sub.list {
		if s.trunk == nil && !s.ended {
			cursor.Grow(sub.list.family(s), sub.groups.Groups, sub.heir)
		}
	}
	sub.noteSplits()
	return int(sub.groups.Count)
}

// heir returns the branch for a group that has split from a subscription's. The edge has passed on no answer about a position
// from after the split, so all that the subscription knows holds there too. A message that awaits its PUBACK holds up both positions.
func (sub *subscriber) heir(parent *subscription, origin wire.Origin, group int) *subscription {
	parent.forgetUnsent() // some of them are now the new group's
	parent.fetching = request{}
	for i := range parent.positions {
		parent.positions[i].request = request{}
	}
	s := sub.newBranch(parent, group)
	s.at.Place = cursor.Inherit(s.at.Place, origin)
	numbers := []*wire.Commit{&s.settled, &s.claimed, &s.from, &s.accepted, &s.taken, &s.lastSent, &s.toldAfter, &s.gap.after, &s.end}
	for i := range s.unacknowledged {
		m := &s.unacknowledged[i]
		m.shared, numbers = true, append(numbers, &m.after, &m.commit)
	}
	for _, number := range numbers {
		*number = min(*number, origin.At)
	}
	if s.repeatsThrough > origin.At {
		s.repeatsThrough = noMark
	}
	if s.seeksEnd() && !s.isShare() { // its SUBSCRIBE may be on its way through the log already
		s.beginAfter(origin.At)
	}
	for _, o := range sub.outgoing {
		if o.Commit <= origin.At && slices.Contains(o.holders, parent) {
			o.holders = append(o.holders, s)
		}
	}
	return s
}

func (s *subscription) holdsMovedRecords() bool {
	return len(s.positions) > 0 && max(s.taken, s.from) < s.splitAt
}

// nameBranch names a branch's position, and reports false until it can.
func (g readGroups) nameBranch(s *subscription) bool {
	own, trunk := &s.positions[0], s.trunk.positions
	switch {
	case len(trunk) == 0 || !trunk[0].opened:
		return false
	case g.Writer(s.group, trunk[0].made) != 0 || own.notInherited:
		own.name = wire.MQTTBranch(trunk[0].name, trunk[0].made)
	}
	return true
}

// seeksEnd reports whether a branch without a position, or a share of a clean session, has yet to learn where its group's log ends. It begins there.
func (s *subscription) seeksEnd() bool {
	return (s.trunk != nil && len(s.positions) == 0 || s.fromEnd && s.end == 0) && !s.started && !s.ended
}

// seekEnd asks for no records. The answer's head is not below any write that was acknowledged before it was asked.
func (sub *subscriber) seekEnd(s *subscription) {
	if s.fetching.id == 0 && sub.wakeAt(s.fetching.at) {
		m := wire.Fetch{ID: sub.send(&s.fetching), Since: math.MaxInt64, Prefix: s.prefix}
		sub.out.Fetches = append(sub.out.Fetches, Fetch{Reader: s.reader, Group: s.group, Fetch: m})
	}
}

func (s *subscription) beginAfter(commit wire.Commit) {
	s.started, s.at.After, s.from = true, commit, commit
}
