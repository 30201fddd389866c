package replicaserver

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync"

	"corvale.example/harrowgate/internal/archive/volume"
	"corvale.example/harrowgate/internal/backup/bucket"
	"corvale.example/harrowgate/internal/backup/catalog"
	"corvale.example/harrowgate/internal/ops/admin"
	"corvale.example/harrowgate/internal/proto/wire"
	"corvale.example/harrowgate/internal/replica"
	"corvale.example/harrowgate/internal/replica/archived"
	"corvale.example/harrowgate/internal/replica/broker"
	"corvale.example/harrowgate/internal/replica/coldlog"
	"corvale.example/harrowgate/internal/replica/vsr"
)

// stores reads the archive's stores for the node. It only ever reads.
type stores struct {
	life   context.Context
	server *server
	opened sync.Map // of bucket.Store, by URL
}

// fetch implements coldlog.Fetcher. The node bounds how many run at once.
func (s *stores) fetch(r coldlog.Request, work func([]byte, error), done func()) {
	go func() {
		if work(s.read(r)); s.life.Err() == nil {
			s.server.enter(done)
		}
	}()
}

func (s *stores) read(r coldlog.Request) ([]byte, error) {
	known, found := s.opened.Load(r.Store)
	if !found {
		store, err := bucket.Open(r.Store)
		if err != nil {
			return nil, err
		}
		known, _ = s.opened.LoadOrStore(r.Store, store)
	}
	return bucket.GetArchived(s.life, known.(bucket.Store), catalog.Name, r.Name, r.Offset, r.Length)
}

// tapBytes is about how much of the archive one answer to a tap has.
const tapBytes = 16 << 20

// entries implements moving.Source.Archive. It passes the cache by, which is the readers'.
func (s *stores) entries(_ context.Context, from vsr.Op) ([]vsr.Entry, error) {
	v, found := s.server.archivedVolume(from)
	if !found {
		return nil, nil
	}
	entries, err := volume.ReadFrom(s.direct(v.Store), &v.Label, from, tapBytes)
	if err != nil {
		return nil, fmt.Errorf("in the archive %s, %w", v.Store, err)
	}
	return entries, nil
}

func (s *stores) direct(store string) volume.Direct {
	return func(name string, offset, length int) ([]byte, error) {
		return s.read(coldlog.Request{Store: store, Name: name, Offset: offset, Length: length})
	}
}

func (b backend) TryRelisting(ctx context.Context, encoded []byte) error {
	r, err := archived.ReadRelisting(encoded)
	if err == nil && len(r.Labels) > 0 {
		b.enter(func() { r.Labels[0] = b.archiveLocks.known.Unlock(r.Labels[0]) })
		_, err = volume.Open((&stores{life: ctx}).direct(r.Store), &r.Labels[0])
	}
	return operatorError(err)
}

func (b backend) Volumes(context.Context) (admin.Volumes, error) {
	var err error
	b.enter(func() { err = b.check(admin.Change{}) })
	return admin.VolumesOf(b.unlockedArchive()), operatorError(err)
}

func (b backend) Relist(ctx context.Context, encoded [][]byte) error {
	var commands []byte
	var store string
	for _, text := range encoded {
		r, err := archived.ReadRelisting(text)
		if err != nil {
			return operatorError(err)
		} else if r.Store == "" {
			return operatorError(wire.ErrMalformed)
		} else if err := b.lockLabels(r.Labels); err != nil {
			return err
		}
		commands, store = broker.AppendRelist(commands, &r), r.Store
	}
	// The labels have keys, which the audit trail must not show.
	commands, count := b.audited(ctx, map[string]any{"switch_archive": map[string]any{"to": store, "volumes": len(encoded)}}, commands, len(encoded))
	_, err := b.commit(ctx, func() error { return b.check(admin.Change{Configure: &admin.Configure{Archive: &store}}) }, commands, count)
	if errors.Is(err, archived.ErrNotListed) { // its records have been read meanwhile
		return nil
	}
	return err
}

// takeOffer logs a backup's volumes, and reports whether it has.
func (b backend) takeOffer(ctx context.Context, offer *admin.Offer) bool {
	var commands []byte
	var state broker.Archiving
	if b.enter(func() { state = b.node.Archive().Archiving }); !archived.SameStore(offer.Store, state.Store) || len(offer.Labels) == 0 {
		return false
	}
	for _, encoded := range offer.Labels {
		label, err := volume.ReadLabel(encoded)
		locked := []volume.Label{label}
		if err != nil || b.lockLabels(locked) != nil {
			return false
		}
		commands = broker.AppendOffer(commands, offer.Since, b.config.Group().Index, locked[0].Append(nil))
	}
	ctx, cancel := context.WithTimeout(ctx, datingWait)
	defer cancel()
	_, err := b.commit(ctx, func() error { return b.check(admin.Change{}) }, commands, len(offer.Labels))
	return err == nil || errors.Is(err, archived.ErrUnwanted)
}

// describeArchive leaves Status.Archive nil if the group has none.
func (b backend) describeArchive(s *admin.Status) {
	var own replica.ArchiveStatus
	if b.enter(func() { own = b.node.Archive() }); own.Store == "" && len(own.All()) == 0 {
		return
	}
	s.Retention.Archive = own.Store
	s.Archive = &admin.Archive{
		Stores: own.Stores(), Volumes: len(own.Proved()), LocalFloor: uint64(own.Local()), RetainedBytes: own.Retained,
		WaitingMS: own.Waiting.Milliseconds(), LastsMS: own.Lasts.Milliseconds(), Offered: own.Offered, Doubters: own.Doubters,
		Trouble: textOf(cmp.Or(b.lockTrouble(own.List), own.Trouble)), Damage: textOf(own.Damage), Proving: textOf(own.Proving),
		Requests: own.Requests, FetchedBytes: own.Bytes, Failures: own.Failures, Rejected: own.Rejected,
	}
	for _, v := range own.Proved() {
		s.Archive.Bytes += v.Bytes
	}
}

func textOf(err error) string {
	if err == nil {
		return ""
	}
	return err.Error()[:min(len(err.Error()), maxTrouble)]
}
