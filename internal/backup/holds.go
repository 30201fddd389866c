package backup

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"iter"
	"strings"

	"corvale.example/harrowgate/internal/backup/bucket"
	"corvale.example/harrowgate/internal/backup/catalog"
)

// readHolds returns a store's, by their names. It fails if one is damaged, since nobody then knows what may be deleted.
// A hold that is known to have been there counts until both a listing and a request for it say that it is gone.
//
// It lists them twice. A restore stores one hold and then deletes a wider one, and a single listing could miss both.
func readHolds(ctx context.Context, store bucket.Store, known []string) (map[string]catalog.Hold, error) {
	holds, asked := map[string]catalog.Hold{}, map[string]bool{}
	read := func(name string) error {
		if asked[name] || !catalog.IsHoldName(name) {
			return nil
		}
		asked[name] = true
		var hold catalog.Hold
		text, err := (&Archive{Store: store}).get(ctx, name)
		if errors.Is(err, bucket.ErrMissing) {
			return nil
		} else if err == nil {
			err = json.Unmarshal(text, &hold)
		}
		holds[name] = hold
		return err
	}
	for _, names := range []iter.Seq2[string, error]{surely(known), store.List(ctx, catalog.HoldPrefix, ""), store.List(ctx, catalog.HoldPrefix, "")} {
		for name, err := range names {
			if err == nil {
				err = read(name)
			}
			if err != nil {
				return nil, fmt.Errorf("reading what other clusters hold: %w", err)
			}
		}
	}
	return holds, nil
}

// surely is a listing of some names.
func surely(names []string) iter.Seq2[string, error] {
	return func(yield func(string, error) bool) {
		for i := 0; i < len(names) && yield(names[i], nil); {
			i++
		}
	}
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

// DeleteHolds deletes those of one cluster, as far as the store lets it. One that stays does no harm but to the store's size.
func DeleteHolds(ctx context.Context, store bucket.Store, cluster string) {
	for name, err := range store.List(ctx, catalog.HoldPrefix, "") {
		if err != nil || strings.HasPrefix(name, catalog.HoldPrefix+cluster+"-") && store.Delete(ctx, name) != nil {
			return
		}
	}
}
