package backup

import (
	"context"
	"errors"
	"fmt"

	"corvale.example/harrowgate/internal/backup/bucket"
	"corvale.example/harrowgate/internal/backup/catalog"
)

// A singleShelf replaces one object, on the condition that it is unchanged. Release 0.6.0 knows no other way, so this is
// used until the cluster is in format 7.
type singleShelf struct {
	store  bucket.Store
	stored []byte // that object, or nil
}

func (s *singleShelf) put(ctx context.Context, c *catalog.Catalog) error {
	sealed, err := bucket.Seal(catalog.Name, c.Bytes())
	if err == nil {
		err = s.store.Swap(ctx, catalog.Name, s.stored, sealed)
	}
	if err == nil {
		s.stored = sealed
	} else if errors.Is(err, bucket.ErrUnconditional) {
		err = fmt.Errorf("%w, which a backup needs until the cluster is in format 7; finish the cluster's upgrade first", err)
	}
	return err
}

func (s *singleShelf) putWithSpare(ctx context.Context, save func() (*catalog.Catalog, error)) error {
	// The save that follows shows that this is not the spare of a later writer.
	spare, err := s.store.Get(ctx, catalog.SpareName)
	if err != nil && !errors.Is(err, bucket.ErrMissing) {
		return fmt.Errorf("reading %s: %w", catalog.SpareName, err)
	}
	saved, err := save()
	if err != nil {
		return err
	}
	sealed, err := bucket.Seal(catalog.Name, saved.Bytes()) // under the catalog's name, so that it can be renamed
	if err == nil {
		err = s.store.Swap(ctx, catalog.SpareName, spare, sealed)
	}
	if err != nil {
		return fmt.Errorf("storing %s: %w", catalog.SpareName, err)
	}
	return nil
}

// close stores the last single catalog, with a version that ends every writer of that form.
func (s *singleShelf) close(ctx context.Context, last *catalog.Catalog) error {
	closed := last.Clone()
	closed.Version = catalog.Numbered
	err := s.put(ctx, closed)
	if !errors.Is(err, bucket.ErrUnconditional) {
		return err
	}
	sealed, err := bucket.Seal(catalog.Name, closed.Bytes()) // no such writer can use this store
	if err != nil {
		return err
	}
	return s.store.Put(ctx, catalog.Name, sealed)
}
