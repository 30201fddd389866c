package backup

import (
	"context"
	"errors"
	"fmt"

	"corvale.example/harrowgate/internal/backup/bucket"
	"corvale.example/harrowgate/internal/backup/catalog"
)

// findTries bounds how often a reader looks again, because a writer has replaced the catalog that it had listed.
const findTries = 5

// readCatalog returns the newest, of either form, and its object.
func readCatalog(ctx context.Context, from bucket.Store) (c *catalog.Catalog, stored []byte, err error) {
	var name string
	var text []byte
	for range findTries {
		numbered, failure := editionNames(ctx, from, 1)
		if failure != nil {
			return nil, nil, failure
		}
		name = append(numbered, catalog.Name)[0]
		stored, err = from.Get(ctx, name)
		text, err = new(Archive).unseal(name, stored, err)
		if err == nil && name == catalog.Name && catalog.LabelOf(text).Signpost {
			name, err = "", &DamageError{catalog.EditionPrefix + "*", bucket.ErrMissing}
		}
		if name == catalog.Name || !errors.Is(err, bucket.ErrMissing) {
			break
		}
	}
	if err != nil {
		return nil, nil, explainCatalog(ctx, from, name, err)
	}
	if c, err = catalog.Parse(text); err != nil {
		return nil, nil, misfitError{fmt.Errorf("the catalog in %v cannot be used: %w", from, err)}
	}
	return c, stored, nil
}

// explainCatalog says what it means that a catalog's object could not be read.
func explainCatalog(ctx context.Context, from bucket.Store, name string, err error) error {
	switch missing := errors.Is(err, bucket.ErrMissing); {
	case !IsDamage(err) || errors.Is(err, bucket.ErrCold):
		return err
	case name != catalog.Name && missing:
		return fmt.Errorf("in %v, %w", from, err)
	case name != catalog.Name:
		return fmt.Errorf("in %v, %w; delete it, and the catalog before it takes its place", from, err)
	case missing:
		empty := true
		for _, failure := range from.List(ctx, catalog.LogPrefix, "") {
			if empty = false; failure != nil {
				return failure
			}
			break
		}
		if empty {
			return fmt.Errorf("%w in %v", ErrNoBackup, from)
		}
	}
	return fmt.Errorf("in %v, %w; if there is a %s, which is about a minute older, copy it to that name", from, err, catalog.SpareName)
}
