package backup_test

import (
	"context"
	"fmt"
	"syscall"
	"testing"
	"time"

	"corvale.example/harrowgate/internal/backup"
	"corvale.example/harrowgate/internal/backup/bucket"
	"corvale.example/harrowgate/internal/backup/catalog"
	"corvale.example/harrowgate/internal/lab/knownbug"
)

func TestABackupOffersNoTimeThatNeedsChangedBytesAheadOfItsScrub(t *testing.T) {
	w := newWorld(t, 1)
	for range 4 {
		for _, g := range w.groups {
			g.write(2)
		}
		w.round()
	}
	w.damaged, w.unscrubbed = true, true // as while the scrub is in another part of a large backup
	for name := range w.store.objects {
		if _, isPiece := catalog.ParsePiece(name); isPiece {
			w.store.objects[name] = []byte("rot")
		}
	}
	w.round()
	knownbug.Expect(t, w.offersTooMuch())
}

// A fullStore still deletes.
type fullStore struct{ bucket.Store }

func (fullStore) Put(context.Context, string, []byte) error          { return syscall.ENOSPC }
func (fullStore) Swap(context.Context, string, []byte, []byte) error { return syscall.ENOSPC }

func TestAShorterKeepMakesRoomInAFullStore(t *testing.T) {
	w := newWorld(t, 1)
	for range 20 {
		w.work(0, false)
		w.work(1, false)
		w.round()
	}
	w.store.changed = nil // its check goes by the longer time
	deletes := func(store bucket.Store) error {
		before := len(w.store.objects)
		writer := w.newWriter(store, backup.Settings{Keep: time.Second})
		if err := writer.Tidy(t.Context(), w.now); len(w.store.objects) >= before {
			return fmt.Errorf("nothing is deleted: %w", err)
		}
		return nil
	}
	shown := deletes(fullStore{w.store})
	if err := deletes(w.store); shown != nil && err != nil {
		t.Fatal("with room:", err)
	}
	knownbug.Expect(t, shown)
}

// offersTooMuch reports the writer's times that Verify does not confirm.
func (w *world) offersTooMuch() error {
	v, err := w.archive().Verify(w.t.Context())
	if err != nil {
		w.t.Fatal(err)
	}
	if spoilt := w.offer().Times.Without(v.Times); len(spoilt) > 0 {
		return fmt.Errorf("it offers %v, which cannot be restored", spoilt)
	}
	return nil
}
