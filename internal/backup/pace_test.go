package backup_test

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"corvale.example/harrowgate/internal/backup"
	"corvale.example/harrowgate/internal/backup/bucket"
)

// A slowStore takes ten bytes a second, which all uploads share.
type slowStore struct {
	bucket.Store
	uploads atomic.Int32
}

func (s *slowStore) Put(ctx context.Context, name string, data []byte) error {
	if isOfCatalog(name) { // which is tiny beside a real piece
		return s.Store.Put(ctx, name, data)
	}
	s.uploads.Add(1)
	defer s.uploads.Add(-1)
	for range data {
		time.Sleep(time.Duration(s.uploads.Load()) * 100 * time.Millisecond)
	}
	return s.Store.Put(ctx, name, data)
}

func TestABackupOnASlowLinkSavesItsProgressOften(t *testing.T) {
	w := newWorld(t, 1)
	w.round() // so that the compressor is made outside the bubble
	w.store.changed = nil
	for range 1000 {
		w.groups[0].write(0)
	}
	synctest.Test(t, func(t *testing.T) {
		writer := w.newWriter(&slowStore{Store: w.store}, backup.Settings{})
		writer.SetPieceBytes(2000)
		copier := writer.Copier(0, w.groups[0], true)
		var took time.Duration
		for range 3 {
			began := time.Now()
			if caughtUp, err := copier.Round(t.Context()); err != nil || caughtUp {
				t.Fatal(caughtUp, err)
			}
			took = time.Since(began)
		}
		if took > time.Minute {
			t.Errorf("a round still takes %v", took)
		}
	})
}
