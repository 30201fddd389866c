package broker

import (
	"errors"

	"corvale.example/harrowgate/internal/archive/volume"
	"corvale.example/harrowgate/internal/base/flat"
	"corvale.example/harrowgate/internal/proto/rule"
	"corvale.example/harrowgate/internal/proto/wire"
	"corvale.example/harrowgate/internal/replica/archived"
	"corvale.example/harrowgate/internal/replica/checkpoint"
	"corvale.example/harrowgate/internal/replica/directory"
	"corvale.example/harrowgate/internal/replica/logread"
)

// This file joins package archived to the rest of the state.

// The archive's commands, from format 7 on.
const (
	kindOffer          = wire.KindBroker + 90 + iota // | since 8 | group 1 | label |
	kindProof                                        // | sound 1 | the name of the volume's head |
	kindRelist                                       // | archived.Relisting |, which from format 8 on may name no store
	kindGiveUpArchived                               // | archived.GiveUp |, from format 8 on
)

// The keys of the facts whose values are the archive's URL, or empty, and the catalog.Catalog.Origin of the backup that the operator found there.
var archiveKey, archiveOriginKey = directory.Limit.Key("archive"), directory.Limit.Key("archive-origin")

var errNotYet = errors.New("the local floor cannot rise so far yet")

// ArchiveChange returns the change to the directory that sets the archive's URL. With none, no further volume is added.
func ArchiveChange(url string) directory.Change {
	return directory.Change{Verb: directory.Set, Key: archiveKey, Value: url}
}

// ArchiveOriginChange goes with an ArchiveChange.
func ArchiveOriginChange(origin string) directory.Change {
	return directory.Change{Verb: directory.Set, Key: archiveOriginKey, Value: origin}
}

// Archive returns the fact whose value is the archive's URL, if there is one.
func (s Shared) Archive() directory.Fact { return s.Directory.Get(archiveKey) }

// AppendOffer appends the command that lists a volume, which a group's backup has stored since the group logged the archive's URL at a commit number.
func AppendOffer(dst []byte, since wire.Commit, group int, label []byte) []byte {
	return (&wire.Command{Kind: kindOffer, Body: append(append(wire.AppendU64(nil, since), byte(group)), label...)}).Append(dst)
}

// AppendProof appends the command that says whether a volume has been read back whole, and found to be this log's.
func AppendProof(dst []byte, v *archived.Volume, sound bool) []byte {
	return (&wire.Command{Kind: kindProof, Body: append([]byte{wire.Flag(sound, 1)}, v.Head.Name...)}).Append(dst)
}

// AppendRelist appends the command that has a volume's entries read from another store.
func AppendRelist(dst []byte, r *archived.Relisting) []byte {
	return (&wire.Command{Kind: kindRelist, Body: r.Append(nil)}).Append(dst)
}

// AppendGiveUpArchived appends the command that gives up those entries of a volume which the store has lost.
func AppendGiveUpArchived(dst []byte, g *archived.GiveUp) []byte {
	return (&wire.Command{Kind: kindGiveUpArchived, Body: g.Append(nil)}).Append(dst)
}

// MaxRelocked bounds the labels that one AppendRelock takes.
const MaxRelocked = 256

// AppendRelock appends the command that gives some volumes the keys and locks of these labels.
func AppendRelock(dst []byte, labels []volume.Label) []byte {
	return AppendRelist(dst, &archived.Relisting{Labels: labels})
}

// Archiving is the state of a group's archive. Any goroutine may read it.
type Archiving struct {
	archived.List
	Store  string      // its URL; empty if no more is to be archived
	Since  wire.Commit // where this group logged that
	Origin string      // of the backup that belongs at that URL
	// No number through Spent will be read again. A volume that ends by Ripe may be proved.
	Spent, Ripe wire.Commit
}

// Next is archived.List.Next, if that volume is ripe.
func (a *Archiving) Next() *archived.Volume {
	if v := a.List.Next(a.Spent); v != nil && v.Commit <= a.Ripe {
		return v
	}
	return nil
}

// Archiving returns it in a few dozen nanoseconds.
func (b *Broker) Archiving() Archiving {
	a := Archiving{List: b.archive, Spent: b.beyondSkip(b.Floor())}
	if fact := b.Shared().Archive(); fact.Value != "" && b.entry.Format.Has(rule.Archive) {
		a.Store, a.Since, a.Origin = fact.Value, fact.Commit, b.Shared().Directory.Get(archiveOriginKey).Value
	}
	if a.Store != "" && !b.lineups.Branched() { // the next lineup may yet have to copy the log
		a.Ripe = b.topicLog.Listed()
	}
	return a
}

// LocalFloor returns the commit number at or below which a replica's disk need have no entry.
func (b *Broker) LocalFloor() wire.Commit { return max(b.Floor(), b.archive.Local()) }

func (b *Broker) archiveCommand() (err error) {
	a, c := b.Archiving(), wire.NewCursor(b.entry.Command.Body)
	switch b.entry.Command.Kind {
	case kindOffer:
		since, v := c.Commit(), archived.Volume{Store: a.Store, Group: int(c.U8())}
		if v.Label, err = volume.ReadLabel(c.Rest()); err != nil {
			b.entry.Malformed++
			return err
		} else if a.Store == "" || since != a.Since || v.Last >= b.entry.Op {
			return archived.ErrUnwanted // its backup may since have ceased to claim the objects
		}
		b.archive, err = a.Offer(v, a.Spent)
	case kindRelist:
		r, malformed := archived.ReadRelisting(b.entry.Command.Body)
		if malformed == nil && r.Store == "" && !b.entry.Format.Has(rule.LockedVolumes) {
			malformed = wire.ErrMalformed
		}
		if malformed != nil {
			b.entry.Malformed++
			return malformed
		}
		b.archive, err = a.Relist(r, a.Spent)
	case kindGiveUpArchived:
		err = b.giveUpArchived(a)
	default:
		sound := c.U8() != 0
		if sound && a.Next() == nil {
			return errNotYet
		}
		b.archive, err = a.Settle(string(c.Rest()), sound, a.Spent)
		b.topicLog.ThinMarks()
	}
	b.entry.Fold(uint64(len(b.archive.All())), uint64(b.archive.Local()))
	return err
}

func (b *Broker) giveUpArchived(a Archiving) error {
	g, err := archived.ReadGiveUp(b.entry.Command.Body)
	if err != nil {
		b.entry.Malformed++
		return err
	}
	list, old, err := a.GiveUp(g, a.Spent)
	if err != nil {
		return err
	}
	dates := b.dates.Calendar()
	if err = b.topicLog.MakeHoles(g.Losses, dates.Of(old.Stamp.Entry())); err == nil {
		b.archive = list
	}
	return err
}

// MakeHoles is for a state that no replica runs. It has readers told that the records of some entries are lost.
func (b *Broker) MakeHoles(losses []archived.Loss) error {
	if len(losses) == 0 {
		return nil
	}
	return b.topicLog.MakeHoles(losses, 0)
}

// Holes returns the spans that are given up, and that some reader has yet to pass.
func (b *Broker) Holes() logread.Holes { return b.topicLog.View().Discards.Holes }

// followFloor ends an entry: it drops the volumes that are of no more use.
func (b *Broker) followFloor() {
	if len(b.archive.All())+len(b.archive.GivenUp()) > 0 {
		a := b.Archiving()
		b.archive = a.Release(a.Spent).Confine(a.Store)
	}
}

var archiveSection = section{
	Name: "archive", Since: rule.Archive,
	Capture: func(b *Broker) checkpoint.Image {
		if len(b.archive.All()) == 0 {
			return checkpoint.Image{}
		}
		return checkpoint.Image{Write: b.archive.Encode}
	},
	Load: func(b *Broker, d *flat.Decoder) { b.archive = archived.Decode(d) },
}

// archiveGapsSection is loaded after archiveSection.
var archiveGapsSection = section{
	Name: "archive gaps", Since: rule.ArchiveHoles,
	Capture: func(b *Broker) checkpoint.Image {
		if len(b.archive.GivenUp()) == 0 {
			return checkpoint.Image{}
		}
		return checkpoint.Image{Write: b.archive.EncodeGivenUp}
	},
	Load: func(b *Broker, d *flat.Decoder) { b.archive = b.archive.DecodeGivenUp(d) },
}
