package standby

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"

	"corvale.example/harrowgate/internal/backup"
	"corvale.example/harrowgate/internal/backup/bucket"
	"corvale.example/harrowgate/internal/backup/catalog"
	"corvale.example/harrowgate/internal/base/vfs"
	"corvale.example/harrowgate/internal/ops/config"
	"corvale.example/harrowgate/internal/proto/wire"
)

// Until the group that a split has made has replicas in the standby, those of its parent each keep a backup.Extract of it.
// So the standby has that group's writes even if the store is lost first. Promote then carries an extract to one of the new replicas.

const (
	// An extract is deleted if it leaves the file system less than the disk budget over roomShare, since the replica's own copy comes first.
	roomShare = 8
	// roomPause then passes before it is made again.
	roomPause = time.Hour
)

var errNoRoom = errors.New("the file system has no room for it")

// extracts are those in one replica's data folder, each in a folder of its own.
type extracts struct {
	replica config.Replica
	log     *slog.Logger
	due     chan func(context.Context) // the latest update
	through atomic.Pointer[map[int]wire.Commit]

	mu      sync.Mutex // held while any of them changes
	cancel  atomic.Pointer[context.CancelFunc]
	resume  time.Time
	trouble string
}

func newExtracts(replica config.Replica, log *slog.Logger) *extracts {
	x := &extracts{replica: replica, log: log, due: make(chan func(context.Context), 1)}
	through := map[int]wire.Commit{}
	for group := range wire.MaxGroups {
		if x.has(group) && group != replica.Group().Index {
			e, _ := backup.ReadExtract(context.Background(), x.store(group))
			through[group] = e.Through()
		}
	}
	x.through.Store(&through)
	return x
}

func (x *extracts) dir(group int) string {
	return filepath.Join(x.replica.DataDir(), fmt.Sprint("extract-", group))
}

func (x *extracts) has(group int) bool {
	_, err := os.Stat(x.dir(group))
	return err == nil
}

func (x *extracts) store(group int) bucket.Store {
	store, _ := bucket.Open(x.dir(group)) // any path is a store
	return store
}

func (x *extracts) run(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case update := <-x.due:
			running, cancel := context.WithCancel(ctx)
			x.cancel.Store(&cancel)
			update(running)
			cancel()
		}
	}
}

// follow has them brought up to a catalog, in the background. The standby has replicas for so many groups. Only the mirror calls it.
func (x *extracts) follow(from *backup.Archive, all *catalog.Catalog, groups int) {
	if len(all.Groups) <= groups && len(*x.through.Load()) == 0 {
		return
	}
	select {
	case <-x.due:
	default:
	}
	x.due <- func(ctx context.Context) {
		x.mu.Lock()
		defer x.mu.Unlock()
		var err error
		for group := 0; group < len(all.Groups) && time.Now().After(x.resume); group++ {
			keeper := group
			for keeper >= groups && all.Map.SplitOf(keeper) != nil {
				keeper = all.Map.SplitOf(keeper).Parent
			}
			if own := x.replica.Group().Index; group != own && (keeper == own || x.has(group)) {
				err = errors.Join(err, x.update(ctx, from, all, group))
			}
		}
		if trouble := fmt.Sprint(err); err != nil && ctx.Err() == nil && trouble != x.trouble {
			x.trouble = trouble
			x.log.Warn("the standby cannot keep a copy of a group that it has no replicas for", "error", err)
		}
	}
}

func (x *extracts) update(ctx context.Context, from *backup.Archive, all *catalog.Catalog, group int) error {
	if err := vfs.MakeDir(x.dir(group)); err != nil {
		return err
	}
	e, err := from.UpdateExtract(ctx, all, group, x.store(group), func() error {
		if free, err := vfs.OS(x.replica.DataDir()).Free(); err == nil && free < int64(x.replica.DiskBudget)/roomShare {
			return errNoRoom
		}
		return nil
	})
	if errors.Is(err, errNoRoom) {
		x.resume = time.Now().Add(roomPause)
		return errors.Join(err, x.remove(group))
	}
	if e.Catalog != nil {
		x.note(func(through map[int]wire.Commit) { through[group] = e.Through() })
	}
	return err
}

func (x *extracts) note(change func(map[int]wire.Commit)) {
	through := maps.Clone(*x.through.Load())
	change(through)
	x.through.Store(&through)
}

// remove deletes the description first, so that a crash leaves no extract that seems whole.
func (x *extracts) remove(group int) error {
	x.note(func(through map[int]wire.Commit) { delete(through, group) })
	if err := x.store(group).Delete(context.Background(), backup.ExtractName); err != nil {
		return err
	}
	return os.RemoveAll(x.dir(group))
}

// drop deletes those of the chosen groups. With last, none is made again.
func (x *extracts) drop(chosen func(group int) bool, last bool) (err error) {
	for !x.mu.TryLock() { // an update may be waiting for a silent store, and so may the next
		if cancel := x.cancel.Load(); cancel != nil {
			(*cancel)()
		}
		time.Sleep(pollPeriod / 100)
	}
	defer x.mu.Unlock()
	if last {
		x.resume = time.Now().Add(roomPause)
	}
	for group := range wire.MaxGroups {
		if chosen(group) && x.has(group) {
			err = errors.Join(err, x.remove(group))
		}
	}
	return err
}

// A parcel is consecutive objects of an extract. As a request for more it has none.
type parcel struct {
	Group   int
	After   string // the name before them; in an answer to pathTake, the last that the replica has
	Names   []string
	Objects [][]byte
}

const parcelBytes = 8 << 20

func (x *extracts) give(ctx context.Context, p parcel) (parcel, error) {
	store, size := x.store(p.Group), 0
	err := backup.EachOfExtract(ctx, store, p.After, func(name string) (bool, error) {
		object, err := store.Get(ctx, name)
		p.Names, p.Objects, size = append(p.Names, name), append(p.Objects, object), size+len(object)
		return size < parcelBytes, err
	})
	return p, err
}

// take stores objects of an extract of the replica's own group.
func (x *extracts) take(ctx context.Context, p parcel) (has parcel, err error) {
	group := x.replica.Group().Index
	store := x.store(group)
	err = vfs.MakeDir(x.dir(group))
	for i := 0; i < min(len(p.Names), len(p.Objects)) && err == nil; i++ {
		has.After, err = p.Names[i], store.Put(ctx, p.Names[i], p.Objects[i])
	}
	if err != nil || has.After != "" {
		return has, err
	}
	err = backup.EachOfExtract(ctx, store, "", func(name string) (bool, error) { has.After = name; return true, nil })
	return has, err
}
