package salvage

import (
	"context"
	"fmt"
	"slices"
	"time"

	"corvale.example/harrowgate/internal/archive/volume"
	"corvale.example/harrowgate/internal/backup"
	"corvale.example/harrowgate/internal/backup/bucket"
	"corvale.example/harrowgate/internal/backup/catalog"
	"corvale.example/harrowgate/internal/ops/config"
	"corvale.example/harrowgate/internal/ops/folders"
	"corvale.example/harrowgate/internal/replica/archived"
	"corvale.example/harrowgate/internal/replica/broker"
)

// A successor gets the list of archived volumes with the state, and copies none of them. It reads them from the backup that it
// was made from, or after a salvage where they are.

// relistingsPerEntry is for a seam. Most take a few hundred bytes.
const relistingsPerEntry = 64

// A SharedArchive is the part of one store that a successor's group needs.
type SharedArchive struct {
	Store  string          `json:"store"`
	Bytes  int64           `json:"bytes"` // of log that is nowhere else
	Claims archived.Claims `json:"claims"`
	// Proved are those of the entries that its replicas read there now.
	Proved archived.Claims `json:"proved,omitempty"`
	// Hold names the object that keeps the store's own backup from deleting it. Trouble says why that was not stored, or what the store lacks.
	Hold    string `json:"hold,omitempty"`
	Trouble string `json:"trouble,omitempty"`
}

// SharedArchives returns one for each store of a list.
func SharedArchives(state archived.List) (shared []SharedArchive) {
	for _, store := range state.Stores() {
		s := SharedArchive{Store: store, Claims: state.Claims(store), Proved: archived.ClaimsOf(state.Proved(), store)}
		for _, v := range state.Proved() {
			if v.Store == store {
				s.Bytes += v.Bytes
			}
		}
		shared = append(shared, s)
	}
	return shared
}

// Keep stores a hold for one group of a successor, unless the store has that cluster's own backup, which hears what it needs.
// It sets Trouble if a pruning that has not seen the hold may be deleting some of the entries.
func (s *SharedArchive) Keep(ctx context.Context, store bucket.Store, successor config.ID, group int) error {
	from := &backup.Archive{Store: store}
	all, err := from.Catalog(ctx)
	if err == nil && all.Cluster != successor.String() {
		if s.Hold, err = backup.PutHold(ctx, store, group, catalog.Hold{Cluster: successor.String(), Claims: s.Claims}); err == nil {
			all, err = from.Catalog(ctx) // any such pruning goes by this one, or by one that kept more
		}
	}
	if err != nil {
		return err
	}
	if at := slices.IndexFunc(s.Claims, func(c archived.Claim) bool { return !all.Keeper().Covers(c) }); at >= 0 {
		s.Trouble = fmt.Sprintf("its backup had ceased to keep the entries from %d of group %d, and may be deleting them", s.Claims[at].First, s.Claims[at].Group)
	}
	return nil
}

// Check follows Keep. It sets Trouble if the store lacks any of the proved entries.
func (s *SharedArchive) Check(ctx context.Context, store bucket.Store) error {
	lacked, err := (&backup.Archive{Store: store}).LacksEntries(ctx, s.Proved)
	if lacked != "" {
		s.Trouble = "it lacks " + lacked
	}
	return err
}

// storePatience bounds each request with which a salvage fills a hole.
const storePatience = 30 * time.Second

// openStore implements Seam.Stores.
func openStore(url string) volume.Source {
	store, err := bucket.Open(url)
	return volume.Direct(func(name string, offset, length int) ([]byte, error) {
		if err != nil {
			return nil, err
		}
		ctx, cancel := context.WithTimeout(context.Background(), storePatience)
		defer cancel()
		return bucket.GetArchived(ctx, store, catalog.Name, name, offset, length)
	})
}

// A LackError refuses a restore whose backup does not have all of its archived records.
type LackError struct {
	Group int
	Lacks backup.Lacks
}

func (e LackError) Error() string {
	return fmt.Sprintf("of the archived records of group %d, the backup lacks %v", e.Group, e.Lacks)
}

// relist returns what has a restored state read its archive from the backup alone. It drops the volumes that are not proved,
// since the successor has their entries on its disks, and is to move nothing to another cluster's store.
func (r Restore) relist(ctx context.Context, group int, state broker.Archiving) ([]archived.Relisting, backup.Lacks, error) {
	all, lacks, err := r.From.Relistings(ctx, state.Proved(), state.Spent)
	if err == nil && len(lacks) > 0 && !r.WithoutMissing {
		err = LackError{group, lacks}
	}
	return append(all, state.Drops("")...), lacks, err
}

// A reservation is the holds under which a restore reads. They cover all that any of its states can need, until each state says what it does need.
type reservation struct {
	store bucket.Store
	holds map[int]SharedArchive // by group
}

// reserve stores those, if the old cluster has an archive. A store that takes none, such as a copy that may only be read, can still be restored.
func (r Restore) reserve(ctx context.Context, successor config.ID, plans []catalog.Plan) reservation {
	reserved := reservation{r.From.Store, map[int]SharedArchive{}}
	all, err := r.From.Catalog(ctx)
	for group := 0; group < len(plans) && err == nil; group++ {
		if s := (SharedArchive{Claims: all.ArchiveOf(plans[group])}); len(s.Claims) > 0 {
			if _ = s.Keep(ctx, r.From.Store, successor, group); s.Hold != "" {
				reserved.holds[group] = s
			}
		}
	}
	return reserved
}

// narrow stores the groups' own holds in the backup, and notes them in the reports. A group whose hold fails keeps its reservation.
func (r reservation) narrow(ctx context.Context, successor config.ID, groups []Restored) {
	for _, g := range groups {
		for i := range g.Archive {
			s, reserved := &g.Archive[i], r.holds[g.Group]
			if s.Store != r.store.String() {
				continue
			}
			if err := s.Keep(ctx, r.store, successor, g.Group); err != nil || s.Hold == reserved.Hold {
				s.Hold = reserved.Hold
				delete(r.holds, g.Group)
			}
			if reserved.Trouble == "" && len(s.Claims.Without(reserved.Claims...)) == 0 { // they were held before any pruning
				s.Trouble = ""
			}
		}
	}
}

// release deletes the reservation. One that stays does no harm but to the store's size, and "backup verify" lists it.
func (r reservation) release(ctx context.Context) {
	for _, s := range r.holds {
		if r.store.Delete(context.WithoutCancel(ctx), s.Hold) != nil {
			return
		}
	}
}

// OweHolds notes in a successor's folder the holds that some of its groups lack.
func OweHolds(successor config.Cluster, groups ...Restored) error {
	owed, err := folders.OwedHolds(successor)
	if err != nil {
		return err
	}
	for _, g := range groups {
		for _, s := range g.Archive {
			at := slices.IndexFunc(owed, func(h folders.OwedHold) bool { return h.Group == g.Group && h.Store == s.Store })
			if at >= 0 {
				owed[at].Claims = owed[at].Claims.With(s.Claims...)
			} else if s.Hold == "" {
				owed = append(owed, folders.OwedHold{Group: g.Group, Store: s.Store, Claims: s.Claims})
			}
		}
	}
	return folders.SaveOwedHolds(successor, owed)
}
