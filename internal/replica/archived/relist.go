package archived

import (
	"encoding/binary"
	"errors"
	"slices"

	"corvale.example/harrowgate/internal/archive/volume"
	"corvale.example/harrowgate/internal/proto/wire"
	"corvale.example/harrowgate/internal/replica/directory"
	"corvale.example/harrowgate/internal/replica/vsr"
)

// Why a Relisting changed nothing.
var (
	ErrNotListed    = errors.New("the group no longer has that volume")
	ErrOtherEntries = errors.New("the new volumes do not have the entries of the one that they are to replace")
)

// A Relisting has a group read one volume's entries from another store. Without labels, it drops a volume that is not proved.
// Without a store, it only gives the listed volumes the keys and locks of its labels.
type Relisting struct {
	Head   string // the old volume's name,
	Last   vsr.Op // and its last entry
	Store  string
	Labels []volume.Label // as from volume.Cover
}

// Append encodes it.
//
//	| name length 1 | name | last 8 | URL length 4 | URL | (label length 4 | label)... |
func (r *Relisting) Append(b []byte) []byte {
	appendPart := func(b, part []byte) []byte {
		return append(binary.LittleEndian.AppendUint32(b, uint32(len(part))), part...)
	}
	b = appendPart(wire.AppendU64(wire.AppendText(b, r.Head), r.Last), []byte(r.Store))
	for i := range r.Labels {
		b = appendPart(b, r.Labels[i].Append(nil))
	}
	return b
}

// ReadRelisting is the reverse of Relisting.Append.
func ReadRelisting(b []byte) (Relisting, error) {
	c := wire.NewCursor(b)
	r := Relisting{Head: string(c.Text()), Last: vsr.Op(c.U64()), Store: string(c.Bytes(int(c.U32())))}
	for c.Len() > 0 && !c.Short() {
		l, err := volume.ReadLabel(c.Bytes(int(c.U32())))
		if err != nil {
			return r, err
		}
		r.Labels = append(r.Labels, l)
	}
	if len(r.Store) > directory.MaxValue {
		return r, wire.ErrMalformed
	}
	return r, c.Finish("a relisting")
}

// Relist leaves the local floor as it is. Neighbours that come to lie in one volume are joined, so the list does not grow with each move.
func (l List) Relist(r Relisting, spent wire.Commit) (List, error) {
	at := l.find(r)
	switch {
	case r.Store == "":
		return l.relock(r.Labels), nil
	case at < 0:
		return l, ErrNotListed
	case at >= l.proved && len(r.Labels) == 0:
		return l.with(slices.Concat(l.volumes[:at], l.volumes[at+1:]), l.proved), nil
	case at >= l.proved || !l.replaces(at, r.Labels, spent):
		return l, ErrOtherEntries
	}
	return l.replace(at, r)
}

// find returns the place of the volume that is to be replaced, or -1.
func (l List) find(r Relisting) int {
	at := Search(l.volumes, r.Last)
	if at == len(l.volumes) || l.volumes[at].Last != r.Last || l.volumes[at].Head.Name != r.Head {
		return -1
	}
	return at
}

// replace puts a relisting's labels in the place of a proved volume.
func (l List) replace(at int, r Relisting) (List, error) {
	volumes := slices.Clone(l.volumes[:at])
	add := func(v Volume) {
		if n := len(volumes) - 1; n >= 0 && volumes[n].Head == v.Head && volumes[n].Store == v.Store && volumes[n].Group == v.Group && volumes[n].Last+1 == v.First {
			volumes[n].Extend(v.Span)
			volumes[n].Sum = v.Sum
		} else {
			volumes = append(volumes, v)
		}
	}
	for _, label := range r.Labels {
		add(Volume{label, r.Store, l.volumes[at].Group})
	}
	if at++; at < l.proved {
		add(l.volumes[at])
		at++
	}
	if len(volumes)+len(l.volumes)-at > MaxVolumes {
		return l, ErrFull
	}
	return l.with(append(volumes, l.volumes[at:]...), len(volumes)+l.proved-at), nil
}

// replaces reports whether labels have all that is needed of the volume at a place.
func (l List) replaces(at int, labels []volume.Label, spent wire.Commit) bool {
	if len(labels) == 0 {
		return false
	}
	for i := 1; i < len(labels); i++ {
		if labels[i].First != labels[i-1].Last+1 || labels[i].After < labels[i-1].Commit {
			return false
		}
	}
	old, first, last := &l.volumes[at], &labels[0], &labels[len(labels)-1]
	begins := first.First == old.First || at == 0 && first.First > old.First && first.After <= spent
	return begins && last.Last == old.Last && last.Commit == old.Commit && last.Sum == old.Sum && last.Stamp == old.Stamp
}

// Drops returns the relistings that drop the volumes which are not proved, but for those in one store.
func (l List) Drops(but string) (all []Relisting) {
	for _, v := range l.volumes[l.proved:] {
		if v.Store != but {
			all = append(all, Relisting{Head: v.Head.Name, Last: v.Last, Store: v.Store})
		}
	}
	return all
}
