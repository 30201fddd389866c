package replicaserver

import (
	"context"
	"errors"
	"fmt"
	"sync"

	"corvale.example/harrowgate/internal/backup/bucket"
	"corvale.example/harrowgate/internal/backup/catalog"
	"corvale.example/harrowgate/internal/ops/admin"
	"corvale.example/harrowgate/internal/replica"
	"corvale.example/harrowgate/internal/replica/archived"
	"corvale.example/harrowgate/internal/replica/broker"
	"corvale.example/harrowgate/internal/replica/coldlog"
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
	store := known.(bucket.Store)
	data, err := store.GetRange(s.life, r.Name, r.Offset, r.Length)
	if !errors.Is(err, bucket.ErrMissing) {
		return data, err
	}
	// A file system that is not mounted lacks every object, and none of them is lost.
	if _, failure := store.GetRange(s.life, catalog.Name, 0, 1); errors.Is(failure, bucket.ErrMissing) {
		return nil, fmt.Errorf("this machine finds no backup in %v", store)
	} else if failure != nil {
		return nil, failure
	}
	return nil, err
}

// takeOffer logs a backup's volumes, and reports whether it has.
func (b backend) takeOffer(ctx context.Context, offer *admin.Offer) bool {
	var commands []byte
	var state broker.Archiving
	if b.enter(func() { state = b.node.Archive().Archiving }); offer.Store != state.Store || len(offer.Labels) == 0 {
		return false
	}
	for _, label := range offer.Labels {
		commands = broker.AppendOffer(commands, offer.Since, b.config.Group().Index, label)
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
		Stores: own.Stores(), Volumes: len(own.Proved()), LocalFloor: uint64(own.Local()),
		WaitingMS: own.Waiting.Milliseconds(), LastsMS: own.Lasts.Milliseconds(), Offered: own.Offered, Doubters: own.Doubters,
		Trouble: textOf(own.Trouble), Damage: textOf(own.Damage), Proving: textOf(own.Proving),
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
