package archived

import (
	"slices"

	"corvale.example/harrowgate/internal/archive/volume"
)

// relock gives each volume the key and the lock of the label that has its head and its last entry. It passes over any other label.
func (l List) relock(labels []volume.Label) List {
	l.volumes = slices.Clone(l.volumes)
	for _, label := range labels {
		if at := l.find(Relisting{Head: label.Head.Name, Last: label.Last}); at >= 0 {
			l.volumes[at].Head.Key, l.volumes[at].Lock = label.Head.Key, label.Lock
		}
	}
	return l
}

// Relocked returns the labels that have a key, and are not locked with any of some wanted locks. It locks them with the last of those.
// It also returns the volumes whose labels it cannot unlock.
func (l List) Relocked(known, wanted volume.Locks) (labels []volume.Label, locked []Volume) {
	var ids []volume.LockID
	for _, lock := range wanted {
		ids = append(ids, lock.ID())
	}
	for _, v := range l.volumes {
		if slices.Contains(ids, v.Lock) {
			continue
		}
		if label := known.Relock(v.Label, wanted[len(wanted)-1]); label != v.Label {
			labels = append(labels, label)
		} else if v.Lock != 0 {
			locked = append(locked, v)
		}
	}
	return labels, locked
}

// Unlocked returns the list with every label unlocked that can be.
func (l List) Unlocked(locks volume.Locks) List {
	l.volumes = slices.Clone(l.volumes)
	for i := range l.volumes {
		l.volumes[i].Label = locks.Unlock(l.volumes[i].Label)
	}
	return l
}

// Locks returns those with which its labels are locked.
func (l List) Locks() (ids []volume.LockID) {
	for i := range l.volumes {
		if id := l.volumes[i].Lock; id != 0 && !slices.Contains(ids, id) {
			ids = append(ids, id)
		}
	}
	return ids
}
