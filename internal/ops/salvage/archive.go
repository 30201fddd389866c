package salvage

import (
	"context"
	"fmt"

	"corvale.example/harrowgate/internal/backup"
	"corvale.example/harrowgate/internal/backup/bucket"
	"corvale.example/harrowgate/internal/backup/catalog"
	"corvale.example/harrowgate/internal/ops/config"
	"corvale.example/harrowgate/internal/replica/archived"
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
	// Hold names the object that keeps the store's own backup from deleting it. Trouble says why that was not stored, or what the store lacks.
	Hold    string `json:"hold,omitempty"`
	Trouble string `json:"trouble,omitempty"`
}

// SharedArchives returns one for each store of a list.
func SharedArchives(state archived.List) (shared []SharedArchive) {
	for _, store := range state.Stores() {
		s := SharedArchive{Store: store, Claims: state.Claims(store)}
		for _, v := range state.Proved() {
			if v.Store == store {
				s.Bytes += v.Bytes
			}
		}
		shared = append(shared, s)
	}
	return shared
}

// Keep stores a hold for one group of a successor, and then checks that the store still has the volumes. It notes the outcome.
// A store that fails does not stop a recovery: only readers of old records wait for it.
func (s *SharedArchive) Keep(ctx context.Context, successor config.ID, group int) {
	if err := s.keep(ctx, successor, group); err != nil {
		s.Trouble = err.Error()
	}
}

func (s *SharedArchive) keep(ctx context.Context, successor config.ID, group int) error {
	store, err := bucket.Open(s.Store)
	if err != nil {
		return err
	}
	from := &backup.Archive{Store: store}
	all, err := from.Catalog(ctx)
	if err == nil && all.Cluster != successor.String() { // a cluster's own backup hears what it needs
		if s.Hold, err = backup.PutHold(ctx, store, group, catalog.Hold{Cluster: successor.String(), Claims: s.Claims}); err == nil {
			all, err = from.Catalog(ctx) // any pruning that has not seen the hold goes by this one, or by one that kept more
		}
	}
	if err != nil {
		return err
	}
	lacked, err := backup.LackedHeads(ctx, store, s.Claims)
	if err == nil && lacked != "" {
		return fmt.Errorf("it lacks %s", lacked)
	}
	for _, claim := range s.Claims {
		if err == nil && !all.Keeper().Covers(claim) {
			err = fmt.Errorf("its backup had ceased to keep the entries from %d of group %d, and may be deleting them", claim.First, claim.Group)
		}
	}
	return err
}
