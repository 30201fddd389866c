package broker

import (
	"errors"
	"fmt"

	"corvale.example/harrowgate/internal/base/flat"
	"corvale.example/harrowgate/internal/proto/rule"
	"corvale.example/harrowgate/internal/proto/wire"
	"corvale.example/harrowgate/internal/replica/checkpoint"
	"corvale.example/harrowgate/internal/replica/directory"
)

// The directory's commands, from format 5 on.
const (
	kindDecide          = wire.KindBroker + 60 + iota // | changes |, in the first group only
	kindAdoptFact                                     // | fact |
	kindAdoptRevocation                               // key, and a name if one is known; | issued before 8 |
)

// AppendDecide appends the command that makes some changes to the directory, all or none. Only the first group may log it.
func AppendDecide(dst []byte, changes []directory.Change) []byte {
	return (&wire.Command{Kind: kindDecide, Body: directory.AppendChanges(nil, changes)}).Append(dst)
}

// AppendAdopt appends one command for each fact and each revocation that another group has logged.
// That group has checked the revocations' times, so this one takes them whatever its clock says.
func AppendAdopt(dst []byte, facts []directory.Fact, revocations []wire.Revocation) []byte {
	for _, f := range facts {
		dst = (&wire.Command{Kind: kindAdoptFact, Body: f.Append(nil)}).Append(dst)
	}
	if len(revocations) == 0 {
		return dst
	}
	names := NamesOf(revocations)
	for _, r := range revocations {
		cmd := named(kindAdoptRevocation, names[r.Key], le.AppendUint64(nil, r.IssuedBefore))
		cmd.Key = r.Key
		dst = cmd.Append(dst)
	}
	return dst
}

// AppendPostdatedRevoke is [AppendRevoke] for a time that the cluster's date need not have reached.
func AppendPostdatedRevoke(dst []byte, name string, issuedBefore uint64) []byte {
	return named(kindAdoptRevocation, name, le.AppendUint64(nil, issuedBefore)).Append(dst)
}

// Shared is the part of the state that all groups come to have alike.
type Shared struct {
	Directory      directory.Directory
	RevocationsSum uint64
}

// Shared returns it, in constant time. Any goroutine may read the result.
func (b *Broker) Shared() Shared { return Shared{b.directory, b.revocations.Sum()} }

// directoryCommand runs one of the three commands above.
func (b *Broker) directoryCommand() error {
	cmd, at := &b.entry.Command, b.entry.At
	var facts []directory.Fact
	var err error
	switch cmd.Kind {
	case kindDecide:
		var changes []directory.Change
		if changes, err = directory.DecodeChanges(cmd.Body); err == nil {
			facts, err = b.directory.Decide(changes, directory.Occasion{Commit: at, Heard: cmd.Heard})
		}
	case kindAdoptFact:
		var f directory.Fact
		if f, err = directory.DecodeFact(cmd.Body); err == nil && b.directory.Lacks(f) {
			f.Commit = at
			facts = append(facts, f)
		}
	default:
		c := wire.NewCursor(cmd.Body)
		v := wire.Revocation{Key: cmd.Key, IssuedBefore: c.U64()}
		if err = c.Finish("an adopted revocation"); err == nil {
			err = b.revokeChecked(v, cmd.Name)
			b.nameAdopted(v)
		}
	}
	if err == nil && len(facts) > 0 {
		err = b.enact(facts)
	}
	if errors.Is(err, wire.ErrMalformed) {
		b.entry.Malformed++
	}
	return err
}

// enact puts new facts in the directory and in force, all or none. At most one of them retires something.
func (b *Broker) enact(facts []directory.Fact) error {
	next, err := b.directory.With(facts...)
	if err != nil {
		return err
	}
	changed, set, err := b.limits.Current().WithFacts(facts)
	if err != nil {
		return err
	}
	if set != 0 {
		err = b.limits.Set(b.table, changed, set)
	}
	if id, isEdge := directory.EdgeID(facts[0].Key); isEdge && facts[0].Retired() {
		name := fmt.Sprint("edge-", id)
		err = b.revokeChecked(wire.Revocation{Key: wire.KeyOf(name), IssuedBefore: ForGood}, []byte(name))
	}
	if err == nil {
		b.directory = next
		b.entry.Fold(next.Sum(), uint64(b.entry.At))
	}
	return err
}

// | count | commit | fact |..., by key
var directorySection = section{
	Name: "directory", Since: rule.Directory,
	Capture: func(b *Broker) checkpoint.Image {
		facts := b.directory.Facts()
		if len(facts) == 0 {
			return checkpoint.Image{}
		}
		return checkpoint.Image{Write: func(e *flat.Encoder) {
			e.Uint(uint64(len(facts)))
			for _, f := range facts {
				e.Uint(uint64(f.Commit))
				e.Bytes(f.Append(nil))
			}
		}}
	},
	Load: func(b *Broker, d *flat.Decoder) {
		var facts []directory.Fact
		for range d.List("facts", directory.MaxFacts) {
			commit := wire.Commit(d.AtMost("the commit number of a fact", uint64(b.entry.Commit)))
			f, err := directory.DecodeFact(d.Bytes("a fact", 2*directory.MaxValue))
			if f.Commit = commit; err != nil {
				d.Fail("%v", err)
			}
			facts = append(facts, f)
		}
		b.directory, _ = b.directory.With(facts...) // a fact that it refuses has failed above
	},
}

// InheritedLimits returns an inherited fact for each limit of an upgraded log that the directory lacks.
// An unfinished restore has none, since its limits may have been changed in the lost time.
func (b *Broker) InheritedLimits() []directory.Fact {
	if upgraded := b.anchors.since != 0; !upgraded || b.lineage.Frozen() {
		return nil
	}
	return b.limits.Inherited(b.directory)
}
