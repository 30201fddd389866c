package store

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math"
	"slices"
	"strings"

	"corvale.example/harrowgate/internal/base/vfs"
	"corvale.example/harrowgate/internal/replica/vsr"
)

// Format makes the folder of a new cluster's replica: whole, with an empty
// log. It refuses a folder that holds any file.
func Format(fsys vfs.FS, id Identity) error { return FormatInView(fsys, id, 0) }

// FormatInView is Format for a cluster that starts from a log whose last entry is of that view.
func FormatInView(fsys vfs.FS, id Identity, view vsr.View) error {
	lock, names, err := claim(fsys)
	if err == nil {
		if len(names) > 0 {
			err = fmt.Errorf("it is not empty: it holds %s", names[0])
		} else {
			err = writeMeta(fsys, &metaRecord{Meta: vsr.Meta{View: view, Unused: view > 0, Whole: true, Replicas: id.Replicas}, id: id}, 0)
		}
		err = errors.Join(err, lock.Close())
	}
	if err != nil {
		return fmt.Errorf("data folder %s: %w", fsys.Path(), err)
	}
	return nil
}

func claim(fsys vfs.FS) (io.Closer, []string, error) {
	lock, err := fsys.Lock()
	if errors.Is(err, vfs.ErrLocked) {
		return nil, nil, fmt.Errorf("%w: stop the replica that runs on it first", err)
	}
	if err != nil {
		return nil, nil, err
	}
	names, err := fsys.List()
	if err != nil {
		return nil, nil, errors.Join(err, lock.Close())
	}
	return lock, names, nil
}

// Open claims a folder, verifies its checkpoint and, but for Options.CheckLater, every byte of its log, and says
// what it holds. An empty or missing folder opens as empty and not whole.
//
// What lies after the head is hidden at once, but stays in the files until the
// log next changes. So a cluster with too many damaged disks to go on destroys
// no entry by trying. Damage that read errors may have caused is not even recorded until then: see provisional.go.
func Open(fsys vfs.FS, id Identity, opts Options) (*Store, vsr.Recovered, error) {
	var found vsr.Recovered
	s := &Store{id: id, opts: opts.withDefaults(), nextSeq: 1, readBuffers: make(chan []byte, maxReaders)}
	s.reserve.fs, s.fs = fsys, spendingFS{notingFS{fsys, &s.refusals}, &s.reserve}
	s.refusals.blocks = map[string][]int64{}
	if opts.Patient != nil {
		s.fs = opts.Patient(s.fs)
	}
	for range maxReaders {
		s.readBuffers <- nil
	}
	lock, names, err := claim(fsys)
	if err == nil {
		s.lock = lock
		if found, err = s.recover(names); err != nil {
			if errors.Is(err, vsr.ErrMissing) && len(s.refusals.names()) > 0 {
				err = fmt.Errorf("after a read error, %w: %w", err, vsr.ErrReopen)
			}
			err = errors.Join(err, lock.Close())
		}
	}
	if err != nil {
		return nil, vsr.Recovered{}, fmt.Errorf("data folder %s: %w", fsys.Path(), err)
	}
	return s, found, nil
}

// withSyncedFile syncs a file before use reads it: a process that was killed
// leaves writes that can be read but would not survive a power cut.
func withSyncedFile(fsys vfs.FS, name string, use func(f vfs.File, size int64) error) error {
	return withSizedFile(fsys, name, func(f vfs.File, size int64) error {
		if err := f.Sync(); err != nil {
			return err
		}
		return use(f, size)
	})
}

func withSizedFile(fsys vfs.FS, name string, use func(f vfs.File, size int64) error) error {
	return withFile(fsys, name, func(f vfs.File) error {
		size, err := f.Size()
		if err != nil {
			return err
		}
		return use(f, size)
	})
}

func (s *Store) recover(names []string) (found vsr.Recovered, err error) {
	names = slices.DeleteFunc(names, s.reserve.adopt)
	if err := s.fs.SyncDir(); err != nil {
		return found, err
	}
	meta, expendable, err := readMeta(s.fs, s.id)
	if err != nil {
		return found, err
	}
	var summary map[uint64]segmentSummary
	if s.opts.CheckLater && meta.generation > 0 && slices.Contains(names, summaryName) {
		if summary, err = s.readSummary(); err != nil {
			return found, err
		}
	}
	checkpoints, err := s.survey(names, summary)
	if err != nil {
		return found, err
	}
	badCheckpoints, scanned, err := s.readFolder(checkpoints, summary, &found)
	if err != nil {
		return found, err
	}
	found.Checkpoint = s.current().at
	ambiguous, err := s.merge(scanned.runs, found.Checkpoint)
	if err != nil {
		return found, err
	}
	limit := vsr.Op(math.MaxUint64)
	if meta.capped {
		limit = meta.sealed
	}
	if found.Head, err = s.followChain(found.Checkpoint, limit); err != nil {
		return found, err
	}
	// Cut every segment whose unreadable end may hold ops after the head.
	err = s.forgetAfter(found.Head, func(seg *segment) bool {
		return seg.last == 0 || seg.last >= found.Checkpoint.Op || s.index.find(seg.last+1) == nil || seg.unreadableEnd > seg.end
	})
	if err != nil {
		return found, err
	}

	// The first copy of the meta record is complete before any other file is made.
	metaLost := meta.generation == 0 && (slices.Contains(names, metaNames[1]) || len(s.segments)+len(checkpoints) > 0)
	s.nextSeq = max(s.nextSeq, meta.left+1)
	if meta.sealed > found.Head.Op {
		meta.left = 0 // it says nothing of the lower seal
	}
	left := max(scanned.leftBy(found.Head.Op), meta.left)
	// What could not be read after the head may be entries that were synced, and not a torn write.
	endUnknown := slices.ContainsFunc(s.cuts, func(c cut) bool { return c.seg.unreadableEnd > c.end && c.seg.seq > left })
	found.Damaged = metaLost || ambiguous || endUnknown || len(badCheckpoints) > 0 || max(scanned.synced, meta.sealed) > found.Head.Op
	provisional := found.Damaged && len(s.refusals.names()) > 0
	found.MayBeWhole = provisional && (meta.Whole || metaLost)
	meta.id, meta.Whole = s.id, meta.Whole && !found.Damaged
	if found.Damaged {
		meta.Folder = 0
	}
	meta.left = max(meta.left, s.spareUnreadableEnds(left))
	meta.Replicas = cmp.Or(meta.Replicas, scanned.replicas)
	meta.sealed, meta.capped = found.Head.Op, len(s.cuts) > 0
	s.meta, found.Meta = meta, meta.Meta
	s.pending.Store(&verdict{expendable, badCheckpoints})
	if !provisional {
		if err := s.settle(); err != nil {
			return found, err
		}
	}
	return found, s.removeLeftovers(names, nil)
}

// spareUnreadableEnds calls off the cuts of the segments whose ends could not be read, and returns the last one's sequence number.
// The log had left those through a sequence number by the time of its head, so they hide no later entry.
func (s *Store) spareUnreadableEnds(left uint64) (last uint64) {
	s.cuts = slices.DeleteFunc(s.cuts, func(c cut) bool {
		spared := c.seg.unreadableEnd > c.end && c.seg.last <= s.head.Op && c.seg.seq <= left
		if spared {
			c.seg.busy, c.seg.cut, last = false, false, max(last, c.seg.seq)
		}
		return spared
	})
	for _, seg := range s.segments {
		if seg.unreadableEnd > seg.end && seg.seq <= left {
			seg.mayReach = s.current().at.Op
		}
	}
	return last
}

// survey syncs and lists the segments and spares, and returns the checkpoints,
// unverified and newest first. It ignores files that are not the store's.
func (s *Store) survey(names []string, summary map[uint64]segmentSummary) (checkpoints []checkpoint, err error) {
	var logBytes int64
	for _, name := range names {
		seg, err := parseSegment(name, s.id.Cluster)
		if err != nil {
			return nil, err
		}
		var note func(size int64)
		switch op := parseCheckpointName(name); {
		case seg != nil:
			s.segments, s.nextSeq = append(s.segments, seg), max(s.nextSeq, seg.seq+1)
			note = func(size int64) { seg.size, logBytes = size, logBytes+size }
		case op != 0:
			note = func(size int64) { checkpoints = append(checkpoints, checkpoint{at: vsr.Header{Op: op}, size: size}) }
		case strings.HasPrefix(name, sparePrefix):
			note = func(size int64) { s.spares = append(s.spares, spare{name: name, size: size}) }
		case name == scratchName:
			note = func(size int64) { s.scratchSize = size }
		default:
			continue
		}
		with := withSyncedFile
		if seg != nil && summary[seg.seq].seed == seg.key.seed {
			with = withSizedFile // it was synced before it was listed
		}
		if err := with(s.fs, name, func(_ vfs.File, size int64) error { note(size); return nil }); err != nil {
			return nil, err
		}
	}
	for _, seg := range s.segments {
		seg.stride = s.stride(logBytes)
	}
	slices.Reverse(checkpoints)
	return checkpoints, nil
}

// followChain returns the last entry of the hash chain that continues from
// head, up to op limit. A run is a chain already, so only its ends are read.
func (s *Store) followChain(head vsr.Header, limit vsr.Op) (vsr.Header, error) {
	for {
		r := s.index.find(head.Op + 1)
		if r == nil || head.Op >= limit {
			return head, nil
		}
		last := min(r.last, limit)
		entries, err := s.Read(head.Op+1, 1)
		if err != nil || entries[0].Parent != head.Sum {
			return head, err
		}
		if entries, err = s.Read(last, 1); err != nil {
			return head, err
		}
		head = entries[0].Header
	}
}

// removeLeftovers deletes damaged and surplus checkpoints, and any that was
// being received.
func (s *Store) removeLeftovers(names []string, bad []checkpoint) error {
	var doomed []string
	s.mu.Lock()
	for _, c := range append(bad, s.dropOldCheckpoints()...) {
		doomed = append(doomed, checkpointName(c.at.Op))
	}
	s.mu.Unlock()
	if slices.Contains(names, incomingName) {
		doomed = append(doomed, incomingName)
	}
	for _, name := range doomed {
		if err := s.fs.Remove(name); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	if doomed == nil {
		return nil
	}
	return s.fs.SyncDir()
}
