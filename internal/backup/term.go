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
// A refusal is no such failure: the store has answered, and only asks for a pause.
type term struct {
	w     *Writer
	shelf shelf

	mu      sync.Mutex
	current *catalog.Catalog // lists only objects that are stored
	changes int
	failure error // which has ended it

	saving       sync.Mutex // take it before mu
	savedChanges int
}

// A shelf is one way to store catalogs, which keeps late requests and earlier writers from setting the backup back.
type shelf interface {
	// put makes a catalog the newest. It fails with bucket.ErrChanged if the last one no longer was. Calls must not overlap.
	put(context.Context, *catalog.Catalog) error
	// putWithSpare calls save, which puts a catalog and returns it. Afterwards the spare is no older than the first of those.
	putWithSpare(ctx context.Context, save func() (*catalog.Catalog, error)) error
}

// ended returns the failure that has ended the term, or nil.
func (t *term) ended() error {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.failure
}

// end ends the term because an object could not be stored, unless that was only refused.
func (t *term) end(object string, why error) error {
	if errors.Is(why, bucket.ErrRefused) {
		return fmt.Errorf("storing %s: %w", object, why)
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.failure == nil {
		t.failure = fmt.Errorf("storing %s: %w", object, why)
	}
	return t.failure
}

// put stores an object. No name is ever used for other contents, so it does no harm if that takes effect late.
func (t *term) put(ctx context.Context, name string, contents []byte) error {
	sealed, err := bucket.Seal(name, contents, t.w.recipients...)
	if err != nil {
		return t.end(name, err)
	}
	return t.putSealed(ctx, name, sealed, len(contents))
}

// putSealed is put for an object whose contents had so many bytes.
func (t *term) putSealed(ctx context.Context, name string, sealed []byte, contents int) error {
	if err := t.ended(); err != nil {
		return err
	}
	if err := t.w.pace.time(contents, func() error { return t.w.store.Put(ctx, name, sealed) }); err != nil {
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
	err := t.shelf.put(ctx, next)
	if errors.Is(err, bucket.ErrChanged) {
		if found, _, failure := readCatalog(ctx, t.w.store); failure == nil && found.Supersedes(t.w.Catalog()) {
			err = ErrTakenOver
		}
	}
	if err != nil {
		return t.end(catalog.Name, err)
	}
	t.savedChanges = wanted
	t.w.saved.Store(next)
	return nil
}
