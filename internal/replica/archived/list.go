// Package archived is the part of the replicated state that says which of the log lies in a backup's store.
//
// A volume gets there in two commands. The backup process stores it, and the primary logs an *offer* with its label.
// Once unread records are about to outgrow the disks, the primary reads it back and logs a *proof*, or rejects it.
// Only a proof raises the local floor, below which replicas delete their own copies, and read the store's.
//
// The package does no I/O.
package archived

import (
	"errors"
	"slices"
	"sort"
	"strings"

	"corvale.example/harrowgate/internal/archive/volume"
	"corvale.example/harrowgate/internal/proto/wire"
	"corvale.example/harrowgate/internal/replica/vsr"
)

const (
	// MaxVolumeBytes is the log in one volume, unless that is much of a disk.
	MaxVolumeBytes = 16 << 30
	// MaxVolumes bounds a group's list, at about 13 MB of state.
	MaxVolumes = 1 << 16
)

// VolumeBytes returns the log that each volume is to have, for a disk budget.
func VolumeBytes(budget int64) int64 { return min(budget/16, MaxVolumeBytes) }

// Why a command changed nothing.
var (
	ErrUnwanted = errors.New("the volume is of another store, overlaps another, or has only records that are gone")
	ErrFull     = errors.New("the archive has as many volumes as it may")
	ErrNotNext  = errors.New("the volume is not the next to be proved")
)

// A Volume is one in a store. Its label has its key, so any replica that has the state and the label's lock can read it.
type Volume struct {
	volume.Label
	Store string // its URL
	Group int    // whose backup stored it, which may be an ancestor of this one
}

// A List is a group's volumes above its floor, in order and apart. The proved ones come first, and
// have every entry from the floor on that has not been given up. It never changes, so any goroutine may read it.
type List struct {
	volumes []Volume
	proved  int
	given   givenUp
}

// All returns them. The caller must not change the result.
func (l List) All() []Volume { return slices.Clip(l.volumes) }

// Proved returns those from which replicas read.
func (l List) Proved() []Volume { return l.volumes[:l.proved:l.proved] }

// Local returns the local floor, or 0 if no volume is proved. A replica's disk need not have the entries at or below it.
// The entry of the next number is in a volume too, so no entry without numbers falls between the two.
func (l List) Local() wire.Commit {
	for i := l.proved - 1; i >= 0; i-- {
		if stamp := l.volumes[i].Stamp; stamp.Commit > 0 {
			return max(stamp.Commit-1, l.given.local)
		}
	}
	return l.given.local
}

// with returns a list of other volumes.
func (l List) with(volumes []Volume, proved int) List { return List{volumes, proved, l.given} }

// A border is where some volumes end.
type border struct {
	last   vsr.Op
	commit wire.Commit
}

// end returns where the volumes before a place end, with any entries after them that are given up. The place is not among the proved ones.
func (l List) end(at int) border {
	if at > 0 && l.volumes[at-1].Last >= l.given.last {
		return border{l.volumes[at-1].Last, l.volumes[at-1].Commit}
	}
	return border{l.given.last, l.given.commit}
}

// Search returns the place of the first of some volumes that reaches an op.
func Search(volumes []Volume, op vsr.Op) int {
	return sort.Search(len(volumes), func(i int) bool { return volumes[i].Last >= op })
}

// Offer adds a volume that has yet to be proved. No number through spent will be read again.
func (l List) Offer(v Volume, spent wire.Commit) (List, error) {
	at := Search(l.volumes, v.First)
	switch {
	case at < len(l.volumes) && l.volumes[at] == v:
		return l, nil
	case v.Commit <= spent || at < l.proved || v.First <= l.given.last || at < len(l.volumes) && l.volumes[at].First <= v.Last:
		return l, ErrUnwanted
	case len(l.volumes) == MaxVolumes:
		return l, ErrFull
	}
	return l.with(slices.Concat(l.volumes[:at], []Volume{v}, l.volumes[at:]), l.proved), nil
}

// joins reports whether the volume at a place follows the one before it, or the floor if it is the first.
func (l List) joins(at int, spent wire.Commit) bool {
	if end := l.end(at); end.last != 0 {
		return l.volumes[at].First == end.last+1
	}
	return l.volumes[0].After <= spent
}

// Next returns the volume that can be proved next, or nil if that has not been offered.
func (l List) Next(spent wire.Commit) *Volume {
	if l.proved == len(l.volumes) || !l.joins(l.proved, spent) {
		return nil
	}
	return &l.volumes[l.proved]
}

// Settle takes the outcome of the proof of the Next volume, which is named by its head. One that is not sound is dropped.
func (l List) Settle(head string, sound bool, spent wire.Commit) (List, error) {
	if next := l.Next(spent); next == nil || next.Head.Name != head {
		return l, ErrNotNext
	} else if sound {
		return l.with(l.volumes, l.proved+1), nil
	}
	return l.with(slices.Concat(l.volumes[:l.proved], l.volumes[l.proved+1:]), l.proved), nil
}

// Release drops the volumes that have no number above spent. It takes a few nanoseconds if there is none.
func (l List) Release(spent wire.Commit) List {
	for len(l.volumes) > 0 && l.volumes[0].Commit <= spent {
		l.volumes, l.proved = l.volumes[1:], max(0, l.proved-1)
	}
	if l.given.commit <= spent {
		l.given = givenUp{entries: l.given.entries}
	}
	return l
}

// Confine drops the volumes that are not proved, unless they are in a store.
func (l List) Confine(store string) List {
	elsewhere := func(v Volume) bool { return v.Store != store }
	if slices.ContainsFunc(l.volumes[l.proved:], elsewhere) {
		l.volumes = append(l.Proved(), slices.DeleteFunc(slices.Clone(l.volumes[l.proved:]), elsewhere)...)
	}
	return l
}

// A Gap is entries that no volume has.
type Gap struct {
	First vsr.Op      `json:"first,omitempty"` // 0 stands for the floor's
	Last  vsr.Op      `json:"last,omitempty"`  // 0 if no later volume has been offered
	After wire.Commit `json:"after"`           // it has no number at or below this one
}

// Gap returns the first above the floor.
func (l List) Gap(spent wire.Commit) Gap {
	at, gap := l.proved, Gap{After: spent}
	for at < len(l.volumes) && l.joins(at, spent) {
		at++
	}
	if end := l.end(at); end.last != 0 {
		gap.First, gap.After = end.last+1, end.commit
	}
	if at < len(l.volumes) {
		gap.Last = l.volumes[at].First - 1
	}
	return gap
}

// Stores returns the URLs of those that have the listed volumes, oldest first.
func (l List) Stores() (stores []string) {
	for i := range l.volumes {
		if !slices.Contains(stores, l.volumes[i].Store) {
			stores = append(stores, l.volumes[i].Store)
		}
	}
	return stores
}

// SameStore reports whether two URLs lead to one store. The region of an S3 store only signs its requests, and may come from each process's environment.
func SameStore(a, b string) bool {
	a, _, _ = strings.Cut(a, "&region=")
	b, _, _ = strings.Cut(b, "&region=")
	return a == b
}

// Needs is what a group's primary tells every backup about one store of its archive.
type Needs struct {
	// Claims are those of this state and of all later ones. Proved are the entries that its replicas read there now.
	Claims Claims `json:"claims"`
	Proved Claims `json:"proved,omitempty"`
	// Since is where the group logged that its archive is this store. It is 0 if the group takes no more volumes from it.
	Since wire.Commit `json:"since,omitempty"`
	// Origin is that of the only backup from which it takes them. Another may appear at the same URL, as beneath a mount point.
	Origin string `json:"origin,omitempty"`
	// Gap is set if the group waits for entries that it has not been offered.
	Gap *Gap `json:"gap,omitempty"`
}
