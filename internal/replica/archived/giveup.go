package archived

import (
	"encoding/binary"
	"slices"

	"corvale.example/harrowgate/internal/base/flat"
	"corvale.example/harrowgate/internal/proto/wire"
	"corvale.example/harrowgate/internal/replica/vsr"
)

// From format 8 on an operator can give up entries that the store has lost. The proved volumes then have
// a gap there, so no backup, check or reader looks for those entries again. Package topiclog keeps what readers are told.

// maxGivenUp bounds the stretches that a list remembers for backups. The oldest gives way.
const maxGivenUp = 1024

// A Loss is consecutive entries of a volume that are given up.
type Loss struct {
	First, Last vsr.Op
	// The records after one commit number through the other are lost with them. Those may begin in earlier entries, whose verdicts were among these.
	After, Through wire.Commit
}

// A GiveUp is a Relisting whose labels leave some of the volume's entries out.
type GiveUp struct {
	Relisting
	Losses []Loss // in order
}

// Append encodes it.
//
//	| count 4 | (first 8 | last 8 | after 8 | through 8)... | relisting |
func (g *GiveUp) Append(b []byte) []byte {
	b = binary.LittleEndian.AppendUint32(b, uint32(len(g.Losses)))
	for _, l := range g.Losses {
		b = wire.AppendU64(wire.AppendU64(wire.AppendU64(wire.AppendU64(b, l.First), l.Last), l.After), l.Through)
	}
	return g.Relisting.Append(b)
}

// ReadGiveUp is the reverse of GiveUp.Append.
func ReadGiveUp(b []byte) (g GiveUp, err error) {
	c := wire.NewCursor(b)
	for count := c.U32(); count > 0 && !c.Short(); count-- {
		g.Losses = append(g.Losses, Loss{vsr.Op(c.U64()), vsr.Op(c.U64()), c.Commit(), c.Commit()})
	}
	if c.Short() || len(g.Losses) == 0 {
		return g, wire.ErrMalformed
	}
	if g.Relisting, err = ReadRelisting(c.Rest()); err == nil && g.Store == "" {
		err = wire.ErrMalformed
	}
	return g, err
}

// givenUp is what a list keeps of its GiveUps.
type givenUp struct {
	entries Claims
	// The proved part reaches at least this far, even if its last entries are given up. These are 0 once the floor has passed them.
	last          vsr.Op
	commit, local wire.Commit
}

// GivenUp returns the entries that have been, of which it remembers the last thousand stretches.
func (l List) GivenUp() Claims { return l.given.entries }

// GiveUp leaves the local floor as it is. It also returns the volume that it has replaced.
func (l List) GiveUp(g GiveUp, spent wire.Commit) (List, Volume, error) {
	at := l.find(g.Relisting)
	if at < 0 {
		return l, Volume{}, ErrNotListed
	}
	old := l.volumes[at]
	if at >= l.proved || !g.tiles(&old, spent) {
		return l, old, ErrOtherEntries
	}
	next, err := l.replace(at, g.Relisting)
	if err != nil {
		return l, old, err
	}
	end := l.end(l.proved)
	next.given.last, next.given.commit, next.given.local = end.last, end.commit, l.Local()
	for _, loss := range g.Losses {
		next.given.entries = next.given.entries.With(Claim{old.Group, loss.First, loss.Last})
	}
	next.given.entries = next.given.entries[max(0, len(next.given.entries)-maxGivenUp):]
	return next, old, nil
}

// tiles reports whether each entry of a volume that may still be read is in just one label or loss, and each loss has its entries' numbers.
func (g *GiveUp) tiles(old *Volume, spent wire.Commit) bool {
	labels, losses := g.Labels, g.Losses
	next, commit := old.First, max(old.After, spent) // the numbers through commit are accounted for
	if len(labels) > 0 && labels[0].First < losses[0].First && labels[0].After <= spent {
		next = max(next, labels[0].First)
	} else if (len(labels) == 0 || losses[0].First < labels[0].First) && losses[0].After <= spent {
		next = max(next, losses[0].First)
	}
	for len(labels)+len(losses) > 0 {
		switch {
		case len(labels) > 0 && labels[0].First == next && labels[0].Commit <= old.Commit:
			next, commit, labels = labels[0].Last+1, max(commit, labels[0].Commit), labels[1:]
		case len(losses) == 0 || losses[0].First != next || losses[0].Last < next || losses[0].After > min(commit, losses[0].Through):
			return false
		case len(labels) > 0 && losses[0].Through != labels[0].After, len(labels) == 0 && losses[0].Through != old.Commit:
			return false
		default:
			next, commit, losses = losses[0].Last+1, max(commit, losses[0].Through), losses[1:]
		}
	}
	last := len(g.Labels) - 1
	return next == old.Last+1 && (last < 0 || g.Labels[last].Last < old.Last || g.Labels[last].Sum == old.Sum)
}

// EncodeGivenUp writes what Encode leaves out.
//
//	| count | (group | first | last)... | last | commit | local |
func (l List) EncodeGivenUp(e *flat.Encoder) {
	e.Uint(uint64(len(l.given.entries)))
	for _, c := range l.given.entries {
		e.Uints(uint64(c.Group), uint64(c.First), uint64(c.Last))
	}
	e.Uints(uint64(l.given.last), uint64(l.given.commit), uint64(l.given.local))
}

// DecodeGivenUp completes a list that Decode has returned.
func (l List) DecodeGivenUp(d *flat.Decoder) List {
	for range d.List("stretches that were given up", maxGivenUp) {
		l.given.entries = append(slices.Clip(l.given.entries), Claim{int(d.AtMost("a group", wire.MaxGroups)), vsr.Op(d.Uint()), vsr.Op(d.Uint())})
	}
	l.given.last, l.given.commit, l.given.local = vsr.Op(d.Uint()), wire.Commit(d.Uint()), wire.Commit(d.Uint())
	return l
}
