// Package backup copies a running cluster to a store, and reads that copy.
//
// The copy is each group's committed log, byte for byte, with a checkpoint now and then. Package catalog makes the
// decisions. A [Writer] and its [Copier]s carry them out, and an [Archive] reads the result. Package salvage makes a cluster from it.
package backup

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"filippo.io/age"
	"golang.org/x/sync/errgroup"

	"corvale.example/harrowgate/internal/backup/bucket"
	"corvale.example/harrowgate/internal/backup/catalog"
)

const (
	// pieceBytes is about the size of an object.
	pieceBytes = 8 << 20
	// inFlight bounds the objects that one task moves at once, and so its memory.
	inFlight = 8
)

// ErrTakenOver ends a backup when another process has begun to write to its store.
var ErrTakenOver = errors.New("another backup process has taken this store over")

// Settings say what a backup is to be.
type Settings struct {
	Cluster    string        // its id
	Roots      int           // the groups that it was made with
	Recipients []string      // age's public keys
	Keep       time.Duration // 0 keeps everything
}

// A Writer owns a store's catalog. It is safe for concurrent use.
type Writer struct {
	store      bucket.Store
	keep       time.Duration
	recipients []age.Recipient
	pieceBytes int
	written    atomic.Int64

	mu      sync.Mutex
	current *catalog.Catalog // lists only objects that are stored
	changes int

	saving       sync.Mutex // take it before mu
	saved        *catalog.Catalog
	savedChanges int
}

// NewWriter takes over the backup in a store, or begins one.
func NewWriter(ctx context.Context, store bucket.Store, s Settings) (w *Writer, err error) {
	w = &Writer{store: store, keep: s.Keep, pieceBytes: pieceBytes}
	s.Recipients = slices.Sorted(slices.Values(s.Recipients))
	switch w.current, err = readCatalog(ctx, store); {
	case errors.Is(err, ErrNoBackup):
		w.current = &catalog.Catalog{Version: catalog.Version, Cluster: s.Cluster, Recipients: s.Recipients, Groups: make([]catalog.Group, s.Roots)}
	case err != nil:
		return nil, err
	case w.current.Cluster != s.Cluster:
		return nil, fmt.Errorf("%v has a backup of cluster %s, and this is cluster %s; give each cluster a URL of its own, also one that was restored", store, w.current.Cluster, s.Cluster)
	case !slices.Equal(w.current.Recipients, s.Recipients):
		return nil, fmt.Errorf("the backup in %v is encrypted to %q, and that cannot change; give the same keys, or a new URL", store, w.current.Recipients)
	}
	if len(s.Recipients) > 0 {
		if w.recipients, err = age.ParseRecipients(strings.NewReader(strings.Join(s.Recipients, "\n"))); err == nil {
			_, err = bucket.Seal("", nil, w.recipients...)
		}
		if err != nil { // its text could show a secret key that was given by mistake
			return nil, errors.New(`the keys to encrypt to must be public keys of one kind, which begin with "age1"`)
		}
	}
	w.current.Writer = rand.Text()
	w.saved = w.current.Clone()
	return w, w.putCatalog(ctx, catalog.Name, w.saved)
}

// Catalog returns the one that was last stored.
func (w *Writer) Catalog() *catalog.Catalog {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.saved
}

// Written returns how many bytes it has stored.
func (w *Writer) Written() int64 { return w.written.Load() }

func (w *Writer) put(ctx context.Context, name string, contents []byte) error {
	sealed, err := bucket.Seal(name, contents, w.recipients...)
	if err == nil {
		err = w.store.Put(ctx, name, sealed)
	}
	if err != nil {
		return fmt.Errorf("storing %s: %w", name, err)
	}
	w.written.Add(int64(len(sealed)))
	return nil
}

// putCatalog does not encrypt, since a writer has no secret key. The spare is sealed so that it can be renamed.
func (w *Writer) putCatalog(ctx context.Context, name string, c *catalog.Catalog) error {
	sealed, err := bucket.Seal(catalog.Name, c.Bytes())
	if err == nil {
		err = w.store.Put(ctx, name, sealed)
	}
	if err != nil {
		return fmt.Errorf("storing %s: %w", name, err)
	}
	return nil
}

func (w *Writer) look(at func(*catalog.Catalog)) {
	w.mu.Lock()
	defer w.mu.Unlock()
	at(w.current)
}

func (w *Writer) change(do func(*catalog.Catalog)) {
	w.look(func(c *catalog.Catalog) {
		do(c)
		w.changes++
	})
}

// save stores every change so far. Callers that wait for each other share one request.
func (w *Writer) save(ctx context.Context) error {
	var wanted int
	w.look(func(*catalog.Catalog) { wanted = w.changes })
	w.saving.Lock()
	defer w.saving.Unlock()
	if w.savedChanges >= wanted {
		return nil
	}
	var next *catalog.Catalog
	w.look(func(c *catalog.Catalog) { next, wanted = c.Clone(), w.changes })
	// A catalog that has gone is not written again: the objects that it listed may have gone with it.
	if stored, err := readCatalog(ctx, w.store); err != nil {
		return err
	} else if stored.Writer != next.Writer {
		return ErrTakenOver
	}
	if err := w.putCatalog(ctx, catalog.Name, next); err != nil {
		return err
	}
	w.look(func(*catalog.Catalog) { w.saved, w.savedChanges = next, wanted })
	return nil
}

// Tidy deletes what is no longer to be kept, and what crashes have left behind.
func (w *Writer) Tidy(ctx context.Context, now time.Time) error {
	w.change(func(c *catalog.Catalog) { c.Prune(w.keep, now) })
	if err := w.save(ctx); err != nil {
		return err
	}
	saved := w.Catalog()
	if err := w.putCatalog(ctx, catalog.SpareName, saved); err != nil {
		return err
	}
	deleting, ctx := errgroup.WithContext(ctx)
	deleting.SetLimit(inFlight)
	var err error
	for _, prefix := range []string{catalog.FactsPrefix, catalog.StatePrefix, catalog.LogPrefix} {
		for after, more := "", true; more && err == nil; {
			after, more, err = w.findGarbage(ctx, saved, prefix, after, func(name string) {
				deleting.Go(func() error { return w.store.Delete(ctx, name) })
			})
		}
	}
	return errors.Join(deleting.Wait(), err)
}

// findGarbage stops at a chain's first piece that is kept, since millions may follow. It returns where the next chain begins.
func (w *Writer) findGarbage(ctx context.Context, c *catalog.Catalog, prefix, after string, found func(name string)) (next string, more bool, _ error) {
	for name, err := range w.store.List(ctx, prefix, after) {
		if err != nil {
			return "", false, err
		}
		if c.IsGarbage(name) {
			found(name)
		} else if piece, ok := catalog.ParsePiece(name); ok {
			_, next = catalog.PiecesFrom(piece.Chain+1, 0)
			return next, next > after, nil
		}
	}
	return "", false, nil
}
