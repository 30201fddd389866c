package broker

import (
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

// AppendOpen appends the command that makes it at the oldest record, in a log that has reached a commit
// number. A name that is made or deleted after that number is left as it is, and so is its worker.
func (n Name) AppendOpen(dst []byte, reached wire.Commit) []byte {
	open := wire.Position{Op: wire.PositionOpen, Name: []byte(n.Name), Prefix: []byte(n.Prefix), Made: wire.MadeWhenever}
	if n.Shares != 0 {
		open.Claim = wire.Claim{Share: wire.Share{Count: n.Shares}, Holder: wire.Nobody}
	}
	body := wire.Frame(open.Append(nil)).Body()
	return (&wire.Command{Kind: wire.KindPosition, Heard: reached, Key: wire.KeyOf(n.Owner), Name: []byte(n.Owner), Body: body}).Append(dst)
}

// CompareNames returns those of a group's names that it must delete, because they have since been made anew
// in another form, and those that it must then make. A name that only the group has stays: it may be the newest.
func CompareNames(has, wanted []Name) (stale, lacking []Name) {
	byName := map[string]Name{}
	for _, n := range has {
		byName[n.Name] = n
	}
	for _, n := range wanted {
		own, found := byName[n.Name]
		if own == n {
			continue // to open it would fence its worker
		}
		if lacking = append(lacking, n); found {
			stale = append(stale, own)
		}
	}
	return stale, lacking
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

// A Naming changes whenever a replica has cause to look at the Names again.
type Naming struct {
	Sum    uint64
	Unsure bool // the log may have lost some
}

// Naming returns the present one.
func (b *Broker) Naming() Naming { return Naming{b.consumers.shared.sum, b.follows.told == Unsure} }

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
			c := b.consumers.pool.At(ref)
			names = append(names, MadeName{Name{c.name, c.prefix, c.owner, c.shares}, c.created})
		}
	}
	return names, b.changes.position
}

// MadeAfter reports whether such a name exists, and was made after a commit number.
func (b *Broker) MadeAfter(name string, commit wire.Commit) bool {
	ref := b.consumers.shared.first[name]
	return ref != 0 && b.consumers.pool.At(ref).created > commit
}
