package store

import (
	"maps"
	"slices"
	"strings"
	"sync"
	"sync/atomic"

	"corvale.example/harrowgate/internal/base/vfs"
)

// keptRefusals bounds the unreadable blocks that are remembered for each file.
const keptRefusals = 4

// refusals remembers which of the store's files the device has refused to read, and the latest such blocks of each.
type refusals struct {
	total atomic.Uint64 // failed reads, of any file and size

	mu     sync.Mutex
	blocks map[string][]int64 // a file stays listed for as long as it has its name
	turn   int                // which block of each file is tried next
}

func (r *refusals) note(name string, offset int64) {
	if !strings.HasPrefix(name, segmentPrefix) && parseCheckpointName(name) == 0 && !slices.Contains(metaNames[:], name) {
		return
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	if known := r.blocks[name]; !slices.Contains(known, offset) {
		r.blocks[name] = append(known[max(0, len(known)+1-keptRefusals):], offset)
	}
}

// has reports whether a read of a file has ever been refused.
func (r *refusals) has(name string) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	_, found := r.blocks[name]
	return found
}

func (r *refusals) names() []string {
	r.mu.Lock()
	defer r.mu.Unlock()
	return slices.Sorted(maps.Keys(r.blocks))
}

// nextTurn makes block give another block of each file.
func (r *refusals) nextTurn() {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.turn++
}

// block returns the offset of one of a file's unreadable blocks, if any has been met since the last reset.
func (r *refusals) block(name string) (offset int64, found bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if known := r.blocks[name]; len(known) > 0 {
		return known[r.turn%len(known)], true
	}
	return 0, false
}

func (r *refusals) reset(name string) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.blocks[name] != nil {
		r.blocks[name] = nil
	}
}

func (r *refusals) forget(name string) {
	r.mu.Lock()
	defer r.mu.Unlock()
	delete(r.blocks, name)
}

// ReadErrors returns how many reads the device has failed since Open.
func (s *Store) ReadErrors() uint64 { return s.refusals.total.Load() }

// A notingFS keeps refusals up to date.
type notingFS struct {
	vfs.FS
	refusals *refusals
}

func (n notingFS) Open(name string, mode vfs.Mode) (vfs.File, error) {
	f, err := n.FS.Open(name, mode)
	if err != nil {
		return nil, err
	}
	return notingFile{f, name, n.refusals}, nil
}

func (n notingFS) Rename(from, to string) error {
	defer n.refusals.forget(from)
	return n.FS.Rename(from, to)
}

func (n notingFS) Remove(name string) error {
	defer n.refusals.forget(name)
	return n.FS.Remove(name)
}

type notingFile struct {
	vfs.File
	name     string
	refusals *refusals
}

// ReadAt notes only the reads of one block, since readAround follows up any longer one that fails.
func (f notingFile) ReadAt(b []byte, offset int64) (int, error) {
	n, err := f.File.ReadAt(b, offset)
	if !vfs.IsUnreadable(err) {
		return n, err
	}
	f.refusals.total.Add(1)
	if n == 0 && len(b) <= pageSize {
		f.refusals.note(f.name, roundDown(offset, pageSize))
	}
	return n, err
}
