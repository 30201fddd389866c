package topiclog

import (
	"errors"
	"fmt"
	"strings"

	"github.com/zeebo/xxh3"

	"corvale.example/harrowgate/internal/base/flat"
	"corvale.example/harrowgate/internal/proto/mqtt"
	"corvale.example/harrowgate/internal/proto/rule"
	"corvale.example/harrowgate/internal/proto/wire"
)

// This file gives a group the names that a restore or a salvage has taken from it.

// A Name is a consumer's named position, as every group of a cluster must have it.
type Name struct {
	Name, Prefix, Owner string
	Shares              uint16 // 0 if it is not divided
	Filter              string // of an MQTT subscription, unless that takes the whole prefix
	// Root is set in the position of an MQTT subscription that the first group lacks. It is the commit number at which
	// the lost time made that position. The position keeps it, because its branches in the other groups are named for it.
	Root wire.Commit
}

// Form returns what two groups must agree on. That leaves out the filter, which follows from the name, and which old lists lack.
func (n Name) Form() Name {
	n.Filter = ""
	return n
}

// Format returns the first format that can remake the name.
func (n Name) Format() wire.Format {
	if n.Filter != "" || n.Root != 0 {
		return wire.Format6
	}
	return wire.Format5
}

// Pooled returns the name as groups compare it. An MQTT subscription's position goes by the name of its branches.
func (n MadeName) Pooled() Name {
	if wire.IsMQTTPosition(n.Name.Name) {
		n.Name.Name = wire.MQTTBranch(n.Name.Name, n.Made)
	}
	return n.Name
}

// LackingNames returns the wanted names that a group lacks, or has in another form, as it must make them.
// Both lists are [MadeName.Pooled]. A name that only the group has is not wrong: it may be the newest.
func LackingNames(group int, has, wanted []Name) (lacking []Name) {
	present := map[Name]bool{}
	for _, n := range has {
		present[n.Form()] = true
	}
	for _, n := range wanted {
		if present[n.Form()] {
			continue
		}
		if position, root, isMQTT := wire.ParseMQTTBranch(n.Name); isMQTT && group == 0 {
			n.Name, n.Root = position, root
		}
		lacking = append(lacking, n)
	}
	return lacking
}

// Remake gives an unfinished restore a name that it lacks, or replaces an older form of it.
func (st *State) Remake(n Name) error {
	l, name := st.lineage, consumerName{name: n.Name}
	_, valid := mqtt.Prefix(n.Filter)
	if n.Name == "" || len(n.Prefix) > wire.MaxTopic || n.Shares > wire.MaxShares || n.Filter != "" && (!valid || !strings.HasPrefix(n.Filter, n.Prefix)) {
		return fmt.Errorf("%w: no position has such a name, prefix or filter, or so many shares", wire.ErrMalformed)
	}
	if !l.Summary().Unfinished || l.WasDeleted(n.Name) {
		return nil
	}
	if ref := st.consumers.find(name); ref != 0 {
		c := st.consumers.at(ref)
		sameForm := n.Prefix == c.prefix && n.Owner == c.owner && n.Shares == c.shares
		if l.Began() != 0 && c.created > l.Began() || sameForm && c.created >= n.Root {
			return nil
		}
		// The name was not deleted in this history, and its workers must not be told that it was.
		st.removeConsumer(ref)
		st.changes.position = st.entry.At
	}
	open := wire.Position{Op: wire.PositionOpen, Name: []byte(n.Name), Prefix: []byte(n.Prefix), Made: wire.MadeWhenever}
	if n.Shares != 0 {
		open.Claim = wire.Claim{Share: wire.Share{Count: n.Shares}, Holder: wire.Nobody}
	}
	st.entry.Command.Heard = st.entry.At // the lineage has said exactly whether this undoes a deletion
	result, position := st.addConsumer(name, &open)
	st.entry.Fold(xxh3.HashString(n.Name)+uint64(result), uint64(position))
	switch {
	case result == wire.Refused:
		return fmt.Errorf("consumer %q cannot be made: %w", n.Name, ErrNoRoomForName)
	case result != wire.OK:
		return fmt.Errorf("consumer %q cannot be made: the group answers %v", n.Name, result)
	case n.Format().Has(rule.MQTTRemadePositions):
		st.remakeSubscription(n)
	}
	return nil
}

// remakeSubscription gives the positions that Remake has just made their filter and their root.
func (st *State) remakeSubscription(n Name) {
	for index := range max(n.Shares, 1) {
		ref := st.consumers.find(consumerName{name: n.Name, index: index})
		if n.Filter != "" {
			st.rescope(ref, st.consumers.at(ref).narrowing(n.Filter), false, active)
		}
		if n.Root != 0 && n.Root < st.entry.At {
			st.consumers.change(ref, func(c *consumer) {
				st.consumers.shared.note(c, 0)
				c.created = n.Root
				st.consumers.shared.note(c, ref)
			})
			st.entry.Fold(xxh3.HashString(n.Name), uint64(n.Root))
		}
		st.publishPosition(ref)
	}
}

// sharedNames indexes the names that are no gateway's, which may be a few among millions of positions.
type sharedNames struct {
	first map[string]flat.Ref
	sum   uint64
}

// note follows the making of a position, or with a ref of 0 its deletion.
func (s *sharedNames) note(c *consumer, ref flat.Ref) {
	if c.gateway != "" || c.index != 0 {
		return
	}
	s.sum ^= flat.Mix(xxh3.HashString(c.name), uint64(c.created))
	if ref == 0 {
		delete(s.first, c.name)
		return
	}
	if s.first == nil {
		s.first = map[string]flat.Ref{}
	}
	s.first[c.name] = ref
}

// A MadeName is a name, and the commit number at which one log made it.
type MadeName struct {
	Name
	Made wire.Commit
}

// Names returns those that are no gateway's, in no order. It also returns a commit number at or after their last change.
func (st *State) Names() (names []MadeName, changed wire.Commit) {
	names = make([]MadeName, 0, len(st.consumers.shared.first))
	for _, ref := range st.consumers.shared.first {
		c := st.consumers.at(ref)
		names = append(names, MadeName{Name{Name: c.name, Prefix: c.prefix, Owner: c.owner, Shares: c.shares, Filter: c.filter}, c.created})
	}
	return names, max(st.changes.position, st.lineage.Summary().Confirmed)
}

// ChangedAfter reports whether such a name was made after a commit number, or deleted during an unfinished restore.
func (st *State) ChangedAfter(name string, commit wire.Commit) bool {
	if ref := st.consumers.shared.first[name]; ref != 0 {
		return st.consumers.at(ref).created > commit
	}
	return st.lineage.WasDeleted(name)
}

// ErrNoRoomForName is why a name was not made again.
var ErrNoRoomForName = errors.New("its owner has as many positions as it may")

// NamesSum returns a hash of the Names, in constant time. unsure says that the log may have lost some.
func (st *State) NamesSum() (sum uint64, unsure bool) {
	return st.consumers.shared.sum, st.follows.told == Unsure || st.lineage.Frozen()
}
