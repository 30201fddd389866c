package salvage

import (
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"sync"

	"corvale.example/harrowgate/internal/backup"
	"corvale.example/harrowgate/internal/base/vfs"
	"corvale.example/harrowgate/internal/ops/admin"
	"corvale.example/harrowgate/internal/proto/wire"
	"corvale.example/harrowgate/internal/replica"
	"corvale.example/harrowgate/internal/replica/broker"
	"corvale.example/harrowgate/internal/replica/store"
	"corvale.example/harrowgate/internal/replica/views"
	"corvale.example/harrowgate/internal/replica/vsr"
)

// Export gives the records that an old replica's data folder has beyond what a successor shares with it.
// The successor has a map of groups, with these pasts. It only reads the folder, and makes a copy of it in scratch.
func Export(data, scratch string, groups *wire.Map, pasts []Past, prefix string, take func(backup.Batch) error) (err error) {
	if _, err := os.Stat(data); err != nil {
		return err
	}
	lock, err := vfs.OS(data).Lock()
	if err != nil {
		return fmt.Errorf("%s: %w", data, err)
	}
	defer lock.Close()
	if _, err := rescueFolder(os.DirFS(data), scratch); err != nil {
		return fmt.Errorf("copying %s: %w", data, err)
	}
	source, found, id, err := openAny(scratch)
	if err != nil {
		return fmt.Errorf("%s: %w", data, err)
	}
	defer func() { err = errors.Join(err, source.Close()) }()
	table := sync.OnceValue(func() views.Table { return viewsOf(source, found) })
	histories, related := historiesFrom(pasts, id, found.Head.Last, table)
	if !related {
		return fmt.Errorf("%s: it is not the data of a cluster that this one was made from", data)
	}
	state, err := loadState(source, found.Checkpoint)
	if err != nil {
		return err
	}
	// The two sides of a split have one id, so which group wrote a record is known only once its entry is applied.
	shared, root := found.Head.Last, -1
	for group, h := range histories {
		if h != nil && h.Parent == id {
			if shared = min(shared, wire.Commit(h.Shared)); root < 0 {
				root = group
			}
		}
	}
	hole, above, err := lastHole(source, found.Checkpoint, state.Skips())
	if err != nil {
		return err
	}
	// A record from before a split is served by the group that has its gateway now, whichever group wrote it.
	has := func(group int, view wire.ViewID, commit wire.Commit) bool {
		return keeps(histories, group, root, id, view, commit)
	}
	give := func(batch backup.Batch, commit wire.Commit) error {
		if own := state.Splits(); own.Map != nil {
			root = own.Map.Writer(own.Group, commit)
		}
		batch.Group, batch.Records = root, slices.DeleteFunc(batch.Records, func(r wire.Record) bool {
			return has(servingGroup(groups, root, &r), batch.View, r.Commit)
		})
		if len(batch.Records) == 0 {
			return nil
		}
		return take(batch)
	}
	if hole > 0 && above.last > shared {
		err = eachKept(source, found, shared, above.last, prefix, func(b backup.Batch) error { return give(b, b.Records[0].Commit) })
	}
	if err != nil {
		return err
	}
	first := min(max(source.Locate(shared+1), hole+1), found.Checkpoint.Op+1)
	for batch, err := range backup.Records(state, func(yield func([]vsr.Entry, error) bool) {
		if err := scan(source, first, found.Head.Op, func(entries []vsr.Entry) error {
			if !yield(entries, nil) {
				return io.EOF
			}
			return nil
		}); err != nil && err != io.EOF { //nolint:errorlint // only the one above
			yield(nil, err)
		}
	}, prefix) {
		if err == nil {
			err = give(batch, batch.Entry.Last)
		}
		if err != nil {
			return err
		}
	}
	if own := state.Splits(); own.Map != nil {
		root = own.Group
	}
	if wentBackAgain(histories, root, id) {
		return fmt.Errorf("this is NOT all: group %d has gone back in time again since it left this folder's log, and does not say which of those records it lacks. Upgrade any replica of version 0.5.0, and try again", root)
	}
	if hole > 0 && (root >= len(histories) || !has(root, state.Views().At(above.last).ID, above.last)) {
		return fmt.Errorf("this is NOT all: the folder's log lacks entries through commit %d, and has only unread records of those. Try another replica's", above.last)
	} else if found.Damaged || !found.Meta.Whole && !isLeftOut(pasts, id, found.Head.Last, table) { // only a seam makes a standby's copy whole
		return errors.New("this may not be all: the folder is damaged or was being rebuilt, so try another replica's")
	}
	return nil
}

// keeps reports whether a group has a record that a writer logged in the history id.
func keeps(histories []*admin.History, group, writer int, id [16]byte, view wire.ViewID, commit wire.Commit) bool {
	h := histories[group]
	if wentBackAgain(histories, group, id) && writer < len(histories) && h.Keeps(uint64(view), uint64(commit)) {
		h = histories[writer] // the group was split from that one
	}
	return h == nil || h.ID == id || h.Keeps(uint64(view), uint64(commit))
}

// wentBackAgain reports whether a group is neither a history nor its child. It then no longer says what it kept of that log.
func wentBackAgain(histories []*admin.History, group int, id [16]byte) bool {
	return group < len(histories) && histories[group] != nil && histories[group].ID != id && histories[group].Parent != id
}

// servingGroup returns the group of a map that would serve a record. The writer may have come from a split that the map lacks.
func servingGroup(m *wire.Map, writer int, r *wire.Record) int {
	if writer < m.Count() && (wire.IsAudit(r.Topic) || m.IsCommand(r.Topic)) {
		return writer // as in wire.Ownership.Serves
	}
	if owner := wire.Owner(m, r.Credential); writer >= m.Count() || m.Writer(owner, r.Commit) == writer {
		return owner
	}
	return writer
}

func loadState(source *store.Store, checkpoint vsr.Header) (state *broker.Broker, err error) {
	if checkpoint.Op == 0 {
		return broker.New(), nil
	}
	err = source.ReadCheckpoint(func(r io.Reader) (err error) { state, _, err = replica.LoadSnapshot(r); return err })
	return state, err
}

// lastState returns the state after a folder's whole log.
func lastState(source *store.Store, found vsr.Recovered) (*broker.Broker, error) {
	state, err := loadState(source, found.Checkpoint)
	if err != nil {
		return nil, err
	}
	return state, scan(source, found.Checkpoint.Op+1, found.Head.Op, func(entries []vsr.Entry) error {
		for _, e := range entries {
			state.Apply(e, nil)
		}
		return state.Err()
	})
}

// viewsOf returns those of a folder's whole log, or none if that cannot be applied. Export then fails.
func viewsOf(source *store.Store, found vsr.Recovered) views.Table {
	last, err := lastState(source, found)
	if err != nil {
		return views.Table{}
	}
	return last.Views()
}

// eachKept is backup.EachKept for a data folder. Export reports any hole.
func eachKept(source *store.Store, found vsr.Recovered, after, through wire.Commit, prefix string, take func(backup.Batch) error) error {
	state, err := lastState(source, found) // only that knows where they are now
	if err != nil {
		return err
	}
	reader := state.NewReader(source)
	reader.IncludeOthers()
	return backup.EachKept(state, reader, after, through, prefix, take)
}

// openAny opens a data folder of any replica, and returns the id of its history.
func openAny(dir string) (source *store.Store, found vsr.Recovered, id [16]byte, err error) {
	for index := 0; index < wire.MaxReplicas; {
		source, found, err = store.Open(vfs.OS(dir), store.Identity{Cluster: id, Replica: index}, store.Options{})
		switch own, other := store.OtherCluster(err); {
		case other && own != id && id == [16]byte{}:
			id = own
		case err != nil:
			index++
		case found.Head.Op == 0:
			return nil, found, id, errors.Join(errors.New("it holds no log"), source.Close())
		default:
			return source, found, id, nil
		}
	}
	return nil, found, id, err
}
