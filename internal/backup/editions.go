package backup

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"iter"

	"golang.org/x/sync/errgroup"

	"corvale.example/harrowgate/internal/backup/bucket"
	"corvale.example/harrowgate/internal/backup/catalog"
)

// Numbered catalogs need no conditional writes, only a listing that shows every write which has been answered.
//
// The catalog is the first edition in the listing that is not a claim. A writer stores a claim to a higher term, and only then
// reads the catalog. After each write it lists again, and acts on that catalog only if nothing sorts before it. So either the old
// writer sees the claim and stops, or the new one sees that catalog and goes on from it. Neither goes by a name being free, so
// deleting old editions does no harm, and a late request or a paused writer can add only a name that sorts after the catalog's.

var errUnlisted = errors.New("the store's listing lacks what it has just stored; a backup needs a store whose listings are always current")

// editions lists a store's, newest first.
func editions(ctx context.Context, store bucket.Store) iter.Seq2[catalog.Edition, error] {
	return func(yield func(catalog.Edition, error) bool) {
		for name, err := range store.List(ctx, catalog.EditionPrefix, "") {
			if e, ok := catalog.ParseEdition(name); (ok || err != nil) && !yield(e, err) {
				return
			}
		}
	}
}

// editionNames returns those of up to so many catalogs, newest first.
func editionNames(ctx context.Context, store bucket.Store, most int) (names []string, _ error) {
	for e, err := range editions(ctx, store) {
		if err != nil {
			return nil, err
		}
		if e.IsClaim() {
			continue
		}
		if names = append(names, e.Name()); len(names) == most {
			break
		}
	}
	return names, nil
}

func allEditions(ctx context.Context, store bucket.Store) (listed []catalog.Edition, _ error) {
	for e, err := range editions(ctx, store) {
		if err != nil {
			return nil, err
		}
		listed = append(listed, e)
	}
	return listed, nil
}

// deleteSurplus deletes the editions of a listing that nobody needs.
func deleteSurplus(ctx context.Context, store bucket.Store, listed []catalog.Edition) error {
	deleting, ctx := errgroup.WithContext(ctx)
	deleting.SetLimit(inFlight)
	for _, e := range catalog.Surplus(listed) {
		deleting.Go(func() error { return store.Delete(ctx, e.Name()) })
	}
	return deleting.Wait()
}

// A numberedShelf stores each catalog under a new name.
type numberedShelf struct {
	store bucket.Store
	last  catalog.Edition // that has been seen to be first; the claim, before any catalog
}

// claim ends every lower term.
func claim(ctx context.Context, store bucket.Store, e catalog.Edition) (*numberedShelf, error) {
	s := &numberedShelf{store: store}
	return s, s.add(ctx, e, nil)
}

func (s *numberedShelf) put(ctx context.Context, c *catalog.Catalog) error {
	// A store that has been set back lacks both the last edition and objects that this one lists.
	if _, err := s.store.Get(ctx, s.last.Name()); errors.Is(err, bucket.ErrMissing) {
		return bucket.ErrChanged
	} else if err != nil {
		return err
	}
	e := catalog.Edition{Term: s.last.Term, Writer: s.last.Writer, Serial: c.Serial}
	sealed, err := bucket.Seal(e.Name(), c.Bytes())
	if err != nil {
		return err
	}
	return s.add(ctx, e, sealed)
}

// add stores an edition, and fails unless that is then the first.
func (s *numberedShelf) add(ctx context.Context, added catalog.Edition, contents []byte) error {
	if err := s.store.Put(ctx, added.Name(), contents); err != nil {
		return err
	}
	for first, err := range editions(ctx, s.store) {
		switch {
		case err != nil:
			return err
		case first == added:
			s.last = added
			return nil
		case first.Name() < added.Name():
			return bucket.ErrChanged
		}
		break
	}
	return errUnlisted
}

func (s *numberedShelf) putWithSpare(ctx context.Context, save func() (*catalog.Catalog, error)) error {
	if _, err := save(); err != nil { // the spare
		return err
	}
	saved, err := save()
	if err != nil {
		return err
	}
	listed, err := allEditions(ctx, s.store)
	return errors.Join(err, deleteSurplus(ctx, s.store, listed), putSignpost(ctx, s.store, saved))
}

// putSignpost sees to it that release 0.6.0 finds no catalog that it could follow, now that it would be stale.
func putSignpost(ctx context.Context, store bucket.Store, c *catalog.Catalog) error {
	signpost, err := bucket.Seal(catalog.Name, c.Signpost())
	if err != nil {
		return err
	}
	stored, err := store.Get(ctx, catalog.Name)
	if bytes.Equal(stored, signpost) {
		return nil
	}
	if err == nil || errors.Is(err, bucket.ErrMissing) || errors.Is(err, bucket.ErrDamaged) {
		err = store.Delete(ctx, catalog.SpareName)
	}
	if err == nil {
		err = store.Put(ctx, catalog.Name, signpost)
	}
	if err != nil {
		return fmt.Errorf("storing %s: %w", catalog.Name, err)
	}
	return nil
}
