package backup

import (
	"context"
	"errors"
	"fmt"
	"sync"

	"corvale.example/harrowgate/internal/backup/bucket"
	"corvale.example/harrowgate/internal/backup/catalog"
)

// A term is all that a Writer believes of its store, from one reading of the catalog until a write fails.
//
// After a failure nothing is known: the write may take effect later, and the store may come back as another, without
// the objects that it seemed to take. So the term ends, its unsaved changes are dropped, and the next begins from the stored catalog.
type term struct {
	w *Writer

	mu      sync.Mutex
	current *catalog.Catalog // lists only objects that are stored
	changes int
	failure error // which has ended it

	saving       sync.Mutex // take it before mu
	stored       []byte     // the catalog's object
	savedChanges int
}

// ended returns the failure that has ended the term, or nil.
func (t *term) ended() error {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.failure
}

// end ends the term, because an object could not be stored.
func (t *term) end(object string, why error) error {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.failure == nil {
		t.failure = fmt.Errorf("storing %s: %w", object, why)
	}
	return t.failure
}

// put stores an object. No name is ever used for other contents, so it does no harm if that takes effect late.
func (t *term) put(ctx context.Context, name string, contents []byte) error {
	if err := t.ended(); err != nil {
		return err
	}
	sealed, err := bucket.Seal(name, contents, t.w.recipients...)
	if err == nil {
		err = t.w.pace.time(len(contents), func() error { return t.w.store.Put(ctx, name, sealed) })
	}
	if err != nil {
		return t.end(name, err)
	}
	t.w.written.Add(int64(len(sealed)))
	return nil
}

func (t *term) look(at func(*catalog.Catalog)) {
	t.mu.Lock()
	defer t.mu.Unlock()
	at(t.current)
}

func (t *term) change(do func(*catalog.Catalog)) {
	t.look(func(c *catalog.Catalog) {
		do(c)
		t.changes++
	})
}

// save stores every change so far. Callers that wait for each other share one request.
func (t *term) save(ctx context.Context) error {
	var wanted int
	t.look(func(*catalog.Catalog) { wanted = t.changes })
	t.saving.Lock()
	defer t.saving.Unlock()
	if err := t.ended(); err != nil || t.savedChanges >= wanted {
		return err
	}
	var next *catalog.Catalog
	t.look(func(c *catalog.Catalog) {
		c.Serial++
		next, wanted = c.Clone(), t.changes
	})
	sealed, err := sealCatalog(next)
	if err == nil {
		err = t.w.store.Swap(ctx, catalog.Name, t.stored, sealed)
	}
	if errors.Is(err, bucket.ErrChanged) {
		if found, _, failure := readCatalog(ctx, t.w.store); failure == nil && found.Supersedes(t.w.Catalog()) {
			err = ErrTakenOver
		}
	}
	if err != nil {
		return t.end(catalog.Name, err)
	}
	t.stored, t.savedChanges = sealed, wanted
	t.w.saved.Store(next)
	return nil
}

// sealCatalog does not encrypt, since a writer has no secret key.
func sealCatalog(c *catalog.Catalog) ([]byte, error) { return bucket.Seal(catalog.Name, c.Bytes()) }
