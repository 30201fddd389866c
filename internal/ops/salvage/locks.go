package salvage

import (
	"slices"

	"corvale.example/harrowgate/internal/archive/volume"
	"corvale.example/harrowgate/internal/ops/config"
	"corvale.example/harrowgate/internal/ops/folders"
	"corvale.example/harrowgate/internal/proto/rule"
	"corvale.example/harrowgate/internal/replica/archived"
	"corvale.example/harrowgate/internal/replica/broker"
)

// A successor has a ticket key of its own, so its seam locks the keys of the archive's volumes anew.

// archiveLocks returns all that the old clusters' folders and their replicas' have. Any of those may be lost.
func (s source) archiveLocks() (locks volume.Locks) {
	for _, dir := range s.replicaFolders().dirs {
		found, _ := config.ReadArchiveLocks(dir)
		locks = append(locks, found...)
	}
	for _, c := range append(s.earlier(), s.old) {
		if key, lost := folders.TicketKey(c); lost == nil {
			locks = append(locks, key.ArchiveLock())
		}
	}
	return locks
}

// lockArchive has the seam lock the labels of its relistings and of a state.
func (s *Seam) lockArchive(state *broker.Broker) {
	if !state.Format().Has(rule.LockedVolumes) || s.Lock == (volume.Lock{}) {
		return
	}
	s.relist = slices.Clone(s.relist)
	for i := range s.relist {
		r := &s.relist[i]
		r.Labels = slices.Clone(r.Labels)
		for j := range r.Labels {
			r.Labels[j] = s.OldLocks.Relock(r.Labels[j], s.Lock)
		}
	}
	s.relocked, _ = state.Archiving().Relocked(s.OldLocks, volume.Locks{s.Lock})
}

// lockedOut returns the stores whose proved volumes a successor's replicas cannot unlock.
func (s *Seam) lockedOut(list archived.List) (stores []string) {
	id := s.Lock.ID()
	for _, v := range list.Proved() {
		if v.Lock != 0 && v.Lock != id && !slices.Contains(stores, v.Store) {
			stores = append(stores, v.Store)
		}
	}
	return stores
}
