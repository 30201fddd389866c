package broker

import (
	"slices"

	"github.com/zeebo/xxh3"

	"corvale.example/harrowgate/internal/base/flat"
	"corvale.example/harrowgate/internal/proto/wire"
)

// This file gives a group the names that a restore or a salvage has taken from it.

// A Name is a consumer's named position, as every group of a cluster must have it.
type Name struct {
	Name, Prefix, Owner string
	Shares              uint16 // 0 if it is not divided
}

// LackingNames returns the wanted names that a group lacks, or has in another form.
// A name that only the group has is not wrong: it may be the newest.
func LackingNames(has, wanted []Name) (lacking []Name) {
	present := map[Name]bool{}
	for _, n := range has {
		present[n] = true
	}
	for _, n := range wanted {
		if !present[n] {
			lacking = append(lacking, n)
		}
	}
	return lacking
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

// A Naming changes whenever a replica has cause to look at the Names or the directory again.
type Naming struct {
	Sum    uint64
	Unsure bool // the log may have lost some
}

// Naming returns the present one.
func (b *Broker) Naming() Naming {
	return Naming{b.consumers.shared.sum + b.directory.Sum(), b.follows.told == Unsure || b.lineage.Frozen()}
}

// A MadeName is a name, and the commit number at which one log made it.
type MadeName struct {
	Name
	Made wire.Commit
}

// Names returns those that are no gateway's, in no order, or none if there are more than
// most. It also returns a commit number at or after their last change.
func (b *Broker) Names(most int) (names []MadeName, changed wire.Commit) {
	if first := b.consumers.shared.first; len(first) <= most {
		for _, ref := range first {
			c := b.consumers.at(ref)
			names = append(names, MadeName{Name{c.name, c.prefix, c.owner, c.shares}, c.created})
		}
	}
	return names, b.changes.position
}

// ChangedAfter reports whether such a name was made after a commit number, or deleted during an unfinished restore.
func (b *Broker) ChangedAfter(name string, commit wire.Commit) bool {
	if ref := b.consumers.shared.first[name]; ref != 0 {
		return b.consumers.at(ref).created > commit
	}
	return slices.Contains(b.lineage.deleted, name)
}
