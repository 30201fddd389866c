package backup_test

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"syscall"
	"testing"
	"time"

	"corvale.example/harrowgate/internal/backup"
	"corvale.example/harrowgate/internal/backup/bucket"
	"corvale.example/harrowgate/internal/backup/catalog"
	"corvale.example/harrowgate/internal/lab/knownbug"
	"corvale.example/harrowgate/internal/proto/wire"
)

func TestChangedBytesThatNobodyHasReadFailARestoreAndVerifyWithdrawsTheirTimes(t *testing.T) {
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
	offered, a := w.offer().Times, &backup.Archive{Store: w.store}
	plans, err := w.writer.Catalog().Plans(offered[0].From)
	if err != nil {
		t.Fatal(err)
	}
	r := w.newRebuild()
	if err := errors.Join(r.Advance(t.Context(), a, plans[0], plans[0].Chain.Head), r.Close()); !backup.IsDamage(err) {
		t.Errorf("a restore gives %v", err)
	}
	v, err := a.Verify(t.Context())
	if err := errors.Join(err, a.Report(t.Context(), v), w.writer.ReadReport(t.Context()), w.offersTooMuch()); err != nil || len(v.Faults) == 0 {
		t.Errorf("verify finds %q: %v", v.Faults, err)
	}
}

// A fullStore still deletes.
type fullStore struct{ bucket.Store }

func (fullStore) Put(context.Context, string, []byte) error          { return syscall.ENOSPC }
func (fullStore) Swap(context.Context, string, []byte, []byte) error { return syscall.ENOSPC }

func TestAFullStoreKeepsAllThatItOffersAndIsPrunedOnceItHasRoom(t *testing.T) {
	w := newWorld(t, 1)
	for range 20 {
		w.work(0, false)
		w.work(1, false)
		w.round()
	}
	w.store.changed = nil // its check goes by the longer time
	offered, objects := w.offer().Times, len(w.store.objects)
	tidy := func(store bucket.Store) error {
		return w.newWriter(store, backup.Settings{Keep: time.Second}).Tidy(t.Context(), w.now)
	}
	if err := tidy(fullStore{w.store}); !errors.Is(err, syscall.ENOSPC) {
		t.Errorf("without room it gives %v", err)
	}
	w.expectOffered(offered)
	if err := tidy(w.store); err != nil || len(w.store.objects) >= objects {
		t.Errorf("with room, %d of %d objects remain: %v", len(w.store.objects), objects, err)
	}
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

func TestTheBackupFindsChangedBytesInAnyObjectThatATimeNeeds(t *testing.T) {
	s := newSecond(t, 1)
	for range 12 {
		s.advance()
	}
	sound, tried := maps.Clone(s.w.store.objects), map[string]bool{}
	for _, name := range slices.Sorted(maps.Keys(sound)) { // the oldest of each kind
		p, ok := catalog.ParsePiece(name)
		if !ok || tried[p.Prefix] {
			continue
		}
		tried[p.Prefix] = true
		s.w.store.objects[name] = sound[name][:len(sound[name])-1]
		if s.must(s.w.writer.Scrub(t.Context())); !slices.Equal(s.w.writer.Catalog().Unsound, []string{name}) || !s.w.writer.SuspectsLosses() {
			t.Errorf("it finds %q, where %s has changed", s.w.writer.Catalog().Unsound, name)
		}
		s.w.store.objects[name] = sound[name]
	}
	if len(tried) < 3 {
		t.Errorf("it has tried only %v", tried)
	}
}

// A quotaStore refuses a write that would make it larger than it was.
type quotaStore struct {
	*memory
	quota int
}

func (s quotaStore) size() (bytes int) {
	for _, object := range s.objects {
		bytes += len(object)
	}
	return bytes
}

func (s quotaStore) Put(ctx context.Context, name string, data []byte) error {
	if s.size()+len(data) > s.quota {
		return syscall.ENOSPC
	}
	return s.memory.Put(ctx, name, data)
}

func TestAShorterKeepFreesAFullStore(t *testing.T) {
	w := newWorld(t, 1)
	w.format = wire.LatestFormat
	for range 40 {
		w.work(0, false)
		w.work(1, false)
		w.round()
	}
	w.store.changed = nil // its check goes by the longer time
	full := quotaStore{memory: w.store}
	full.quota = full.size() - 1
	writer := w.newWriter(full, backup.Settings{Keep: time.Second})
	knownbug.Expect(t, writer.Tidy(t.Context(), w.now))
	w.writer = writer
	if v, err := w.archive().Verify(t.Context()); errors.Join(err, w.offersTooMuch()) != nil || len(v.Faults) > 0 || len(v.Times) == 0 {
		t.Errorf("verify lists %v, and finds %q: %v", v.Times, v.Faults, err)
	}
}
