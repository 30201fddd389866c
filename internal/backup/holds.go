package backup

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"

	"corvale.example/harrowgate/internal/backup/bucket"
	"corvale.example/harrowgate/internal/backup/catalog"
)

// readHolds returns a store's, by their names. It fails if one is damaged, since nobody then knows what may be deleted.
func readHolds(ctx context.Context, store bucket.Store) (map[string]catalog.Hold, error) {
	holds := map[string]catalog.Hold{}
	for name, err := range store.List(ctx, catalog.HoldPrefix, "") {
		var text []byte
		var hold catalog.Hold
		if err == nil {
			text, err = (&Archive{Store: store}).get(ctx, name)
		}
		if errors.Is(err, bucket.ErrMissing) {
			continue
		} else if err == nil {
			err = json.Unmarshal(text, &hold)
		}
		if err != nil {
			return nil, fmt.Errorf("reading what other clusters hold: %w", err)
		}
		holds[name] = hold
	}
	return holds, nil
}

// PutHold has a backup keep what one group of another cluster needs of its archive, until somebody deletes the object.
// A pruning that is under way may not see it, so its caller then checks that something else still claimed all of that.
//
// It only ever adds to the group's hold, on which the groups that have split from that one rely too.
func PutHold(ctx context.Context, store bucket.Store, group int, hold catalog.Hold) error {
	name := catalog.HoldName(hold.Cluster, group)
	holds, err := readHolds(ctx, store)
	if err != nil {
		return err
	}
	hold.Claims = hold.Claims.With(holds[name].Claims...)
	text, _ := json.Marshal(hold)
	sealed, err := bucket.Seal(name, text)
	if err == nil {
		err = store.Put(ctx, name, sealed)
	}
	if err != nil {
		return fmt.Errorf("storing %s in %v: %w", name, store, err)
	}
	return nil
}
