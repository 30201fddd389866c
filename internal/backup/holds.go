package backup

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"

	"corvale.example/harrowgate/internal/backup/bucket"
	"corvale.example/harrowgate/internal/backup/catalog"
)

// readHolds returns a store's, by their names. It fails if one is damaged, since nobody then knows what may be deleted.
// A hold that is known to have been there counts until both the listing and a request for it say that it is gone.
func readHolds(ctx context.Context, store bucket.Store, known []string) (map[string]catalog.Hold, error) {
	holds, names := map[string]catalog.Hold{}, slices.Clone(known)
	for name, err := range store.List(ctx, catalog.HoldPrefix, "") {
		if err != nil {
			return nil, fmt.Errorf("reading what other clusters hold: %w", err)
		} else if catalog.IsHoldName(name) && !slices.Contains(known, name) {
			names = append(names, name)
		}
	}
	for _, name := range names {
		var hold catalog.Hold
		text, err := (&Archive{Store: store}).get(ctx, name)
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

// PutHold has a backup keep what one group of another cluster needs of its archive, until somebody deletes the object. It returns that name.
// A pruning that is under way may not see it, so its caller then checks that something else still claimed all of that.
//
// Other claims get another object. So it takes nothing from the group's earlier holds, on which the groups that have split from that one rely too.
func PutHold(ctx context.Context, store bucket.Store, group int, hold catalog.Hold) (name string, _ error) {
	name = hold.Name(group)
	text, _ := json.Marshal(hold)
	sealed, err := bucket.Seal(name, text)
	if err == nil {
		err = store.Put(ctx, name, sealed)
	}
	if err != nil {
		return "", fmt.Errorf("storing %s in %v: %w", name, store, err)
	}
	return name, nil
}
