// Package store keeps a replica's log, checkpoints and meta record in one
// folder. It implements vsr.Disk; docs/internals/storage.md describes the files.
//
// All I/O is direct, so what is read is what the device holds, and there is no
// page cache whose write-back could delay a sync.
package store

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"sync"
	"sync/atomic"

	"corvale.example/harrowgate/internal/base/vfs"
	"corvale.example/harrowgate/internal/replica/vsr"
)

// Defaults for Options.
const (
	DefaultSegmentSize = 64 << 20
	DefaultCacheSize   = 32 << 20
)

// ErrClosed is returned by a Store that has been closed.
var ErrClosed = errors.New("the store is closed")

var le = binary.LittleEndian

// Identity says whose folder it is.
type Identity struct {
	Cluster [16]byte
	Replica int
	// Replicas is the cluster's size, for Format to record. Open reports what was recorded.
	Replicas int
}

// Options tune a Store. They may differ each time a folder is opened.
type Options struct {
	// SegmentSize is the size after which a log file is closed, and so the
	// step in which Trim frees space. Buffers shrink with it. Below 1 MiB the
	// store starts no goroutines.
	SegmentSize int64
	// CacheSize bounds the bytes of recent entries that Read serves from
	// memory. The default is at most two segments; negative means none.
	CacheSize int
	// Random draws the secrets that key the segments, and must not repeat
	// itself over a folder's life. Only a simulation needs to set it.
	Random func() uint64
	// CheckLater lets Open leave most of the log that the checkpoint covers unread: see unchecked.go.
	CheckLater bool
	// Load, if set, is given the checkpoint's state as Open verifies it, so that it need not be read twice. Its result is vsr.Recovered.State.
	Load func(io.Reader) any
	// Checked, if set, is told of each so many bytes of log that Open has verified, and of how
	// many there are. It is called from several goroutines.
	Checked func(bytes, total int64)
	// Patient, if set, returns a folder that waits for space where the one that it is given finds none.
	// The store spends its reserve first.
	Patient func(vfs.FS) vfs.FS
	// NewPacer, if set, is called for each checkpoint that is written or received.
	NewPacer func() Pacer
}

func (o Options) withDefaults() Options {
	o.SegmentSize = cmp.Or(max(o.SegmentSize, 0), DefaultSegmentSize)
	o.CacheSize = cmp.Or(o.CacheSize, int(min(DefaultCacheSize, 2*o.SegmentSize)))
	if o.Random == nil {
		o.Random = rand.Uint64 // ChaCha8, seeded by the operating system
	}
	return o
}

// A Store is an open folder. After a change fails, every later one fails with
// the same error: nobody can know what reached the disk until it is reopened.
type Store struct {
	fs   vfs.FS
	id   Identity
	opts Options
	lock io.Closer

	reserve  reserve
	refusals refusals
	pending  atomic.Pointer[verdict] // see provisional.go
	expected atomic.Int64            // see Expect
	thrifty  atomic.Bool             // see Economize

	// Owned by vsr.LaneLog.
	meta metaRecord
	log  segmentWriter
	cuts []cut // due before the log next changes

	// Owned by vsr.LaneBulk.
	patch    segmentWriter
	incoming *incoming

	// publishing is held while checkpoint files change names. Take it before mu.
	publishing sync.Mutex
	// checkpointing is set while a checkpoint is being written.
	checkpointing atomic.Bool
	received      *checkpoint // verified and synced, but not yet installed
	overflow      *memoryFile // its contents, if they have yet to be written: see overflow.go

	// writingMeta is held while a meta file is written.
	writingMeta sync.Mutex
	storedMeta  metaRecord

	// checking is held while an unchecked segment is read. Take it before mu.
	checking sync.Mutex

	// A log read takes one of these while it uses the device. Each is nil until needed.
	readBuffers chan []byte

	mu          sync.Mutex // never held during I/O
	err         error
	budget      int64 // of the last MakeRoom, or 0
	head        vsr.Header
	trimmed     vsr.Op // no entry before this one is wanted
	index       index
	allChecked  bool // no run in it is unchecked
	cache       cache
	segments    []*segment // oldest first
	appending   *segment   // the one that holds the head, while the log goes on in it
	replacing   *segment   // an unreadable one that will go once it has been fetched again, so that its room counts as free
	retiring    int64      // bytes of the segments that have been released, and are still in the folder
	refill      refill
	spares      []spare
	nextSeq     uint64
	checkpoints []checkpoint // the current one, then the one before it
	scratchSize int64        // of the file that the next checkpoint will overwrite
	summarySize int64        // of the last that was read or written
	lean        bool         // space is short: see reuseOlderCheckpoint
}

var _ vsr.Disk = (*Store)(nil)

// change runs one change to the folder, unless an earlier one failed.
func (s *Store) change(what string, do func() error) error {
	if err := s.failure(); err != nil {
		return err
	}
	err := do()
	if err == nil || errors.Is(err, vsr.ErrMissing) {
		return err
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.err == nil {
		s.err = fmt.Errorf("%s in %s: %w", what, s.fs.Path(), err)
	}
	return s.err
}

func (s *Store) failure() error {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.err
}

// CheckUnclaimed returns the error that Open would give for a folder that is in use.
func CheckUnclaimed(fsys vfs.FS) error {
	lock, _, err := claim(fsys)
	if err != nil {
		return fmt.Errorf("data folder %s: %w", fsys.Path(), err)
	}
	return lock.Close()
}

func (s *Store) headOp() vsr.Op {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.head.Op
}

// Close records where the log ends, so that damage to the last append cannot
// pass for a torn write, and frees the folder. The lanes must have stopped.
func (s *Store) Close() error {
	var err error
	switch failure := s.failure(); {
	case errors.Is(failure, ErrClosed):
		return nil
	case failure == nil && !s.Provisional():
		err = s.change("closing the log", func() error { return s.seal(s.headOp()) })
	}
	s.mu.Lock()
	s.err = ErrClosed
	s.mu.Unlock()
	return errors.Join(err, s.closeSegment(&s.log), s.closeSegment(&s.patch), s.dropIncoming(), s.lock.Close())
}
