// Package backup copies a running cluster to a store, and reads that copy.
//
// The copy is each group's committed log, byte for byte, with a checkpoint now and then. Package catalog makes the
// decisions. A [Writer] and its [Copier]s carry them out, and an [Archive] reads the result. Package salvage makes a cluster from it.
package backup

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"maps"
	"math"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"filippo.io/age"
	"golang.org/x/sync/errgroup"

	"corvale.example/harrowgate/internal/archive/volume"
	"corvale.example/harrowgate/internal/backup/bucket"
	"corvale.example/harrowgate/internal/backup/catalog"
	"corvale.example/harrowgate/internal/proto/pki"
	"corvale.example/harrowgate/internal/proto/wire"
	"corvale.example/harrowgate/internal/replica/archived"
)

// ErrTakenOver ends a backup when another process has begun to write to its store.
var ErrTakenOver = errors.New("another backup process has taken this store over")

// Settings say what a backup is to be.
type Settings struct {
	Cluster    string        // its id
	Roots      int           // the groups that it was made with
	Recipients []string      // age's public keys
	Keep       time.Duration // 0 keeps everything
	// Operator returns the present credential of the folder that the backup runs from.
	Operator func() *pki.Credential
	// Format asks the cluster for its format.
	Format func(context.Context) (wire.Format, error)
	// IsArchive, if set, asks whether the cluster has or puts archived records at a URL.
	IsArchive func(ctx context.Context, url string) (bool, error)
	// Volumes, if set, is admin.Client.Volumes for one group.
	Volumes func(ctx context.Context, group int) (archived.List, wire.Commit, error)
}

// A misfitError says that a store holds a backup which a writer's Settings do not fit.
type misfitError struct{ error }

func (e misfitError) Unwrap() error { return e.error }

// A Writer adds to the backup in a store. It is safe for concurrent use.
type Writer struct {
	store      bucket.Store
	settings   Settings
	id         string // as in Catalog.Writer
	recipients []age.Recipient
	pace       *pace
	shape      volume.Shape
	written    atomic.Int64
	saved      atomic.Pointer[catalog.Catalog]
	losses     losses
	mending    sync.Map    // has the groups of whose archived entries a copy is under way
	switched   atomic.Bool // a group has been seen in format 7

	opening  sync.Mutex
	term     *term
	claimed  int64         // the highest catalog.Edition.Term that it may have stored
	courtesy time.Duration // how long it lets another process's claim stand
}

// NewWriter returns one that takes over the backup in a store, or begins one, when it is first used.
func NewWriter(store bucket.Store, s Settings) (w *Writer, err error) {
	s.Recipients = slices.Sorted(slices.Values(s.Recipients))
	w = &Writer{store: store, settings: s, id: rand.Text(), pace: newPace(pieceBytes), shape: volume.Usual, courtesy: 3 * time.Second}
	if len(s.Recipients) > 0 {
		if w.recipients, err = age.ParseRecipients(strings.NewReader(strings.Join(s.Recipients, "\n"))); err == nil {
			_, err = bucket.Seal("", nil, w.recipients...)
		}
		if err != nil { // its text could show a secret key that was given by mistake
			return nil, errors.New(`the keys to encrypt to must be public keys of one kind, which begin with "age1"`)
		}
	}
	w.saved.Store(&catalog.Catalog{Version: catalog.Single, Cluster: s.Cluster, Recipients: s.Recipients, Groups: make([]catalog.Group, s.Roots)})
	return w, nil
}

// Catalog returns the one that it last stored, or an empty one.
func (w *Writer) Catalog() *catalog.Catalog { return w.saved.Load() }

// Written returns how many bytes it has stored.
func (w *Writer) Written() int64 { return w.written.Load() }

// Tidy deletes what is no longer to be kept, and what crashes have left behind.
func (w *Writer) Tidy(ctx context.Context, now time.Time) error {
	t, err := w.open(ctx)
	if err != nil {
		return err
	}
	var saved *catalog.Catalog
	err = t.shelf.putWithSpare(ctx, func() (*catalog.Catalog, error) {
		t.change(func(c *catalog.Catalog) { c.Prune(w.settings.Keep, now) })
		err := t.save(ctx)
		saved = cmp.Or(saved, w.Catalog()) // no later one lists what this one does not
		return w.Catalog(), err
	})
	if err != nil {
		return err
	}
	holds, err := readHolds(ctx, w.store, w.Catalog().Holds) // whoever stores a hold after this sees the pruned catalog
	if err != nil {
		return err
	}
	keeper := saved.Keeper(slices.Collect(maps.Values(holds))...)
	t.look(func(c *catalog.Catalog) {
		c.ForgetPruned(slices.Collect(maps.Values(holds))...) // the next save stores that
		if names := slices.Sorted(maps.Keys(holds)); !slices.Equal(names, c.Holds) {
			c.Holds = names
			t.changes++
		}
	})
	if err := t.save(ctx); err != nil {
		return err
	}
	deleting, ctx := errgroup.WithContext(ctx)
	deleting.SetLimit(inFlight)
	for _, prefix := range append([]string{catalog.FactsPrefix, catalog.RevokedPrefix, catalog.StatePrefix}, catalog.PiecePrefixes...) {
		for after, more := "", true; more && err == nil; {
			after, more, err = w.findGarbage(ctx, keeper, prefix, after, func(name string) {
				deleting.Go(func() error { return w.store.Delete(ctx, name) })
			})
		}
	}
	return errors.Join(deleting.Wait(), err)
}

// findGarbage stops at a piece that is kept, since millions may follow. It returns where the next garbage can begin.
func (w *Writer) findGarbage(ctx context.Context, k catalog.Keeper, prefix, after string, found func(name string)) (next string, more bool, _ error) {
	for name, err := range w.store.List(ctx, prefix, after) {
		if err != nil {
			return "", false, err
		}
		if k.IsGarbage(name) {
			found(name)
		} else if piece, ok := catalog.ParsePiece(name); ok {
			if through := k.KeepsThrough(piece); through == math.MaxUint64 {
				_, next = catalog.ObjectsFrom(prefix, piece.Chain+1, 0)
			} else {
				_, next = catalog.ObjectsFrom(prefix, piece.Chain, max(through, piece.Last)+1)
			}
			return next, next > after, nil
		}
	}
	return "", false, nil
}
