package vfs

import (
	"io"
	"io/fs"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"syscall"
)

const (
	memBlockSize = 64
	// memSectorSize is the unit in which a power cut tears a write. It is
	// tiny so that even the smallest record can be torn.
	memSectorSize = 16
	memCapacity   = 1 << 40
)

// Mem is a folder in memory. The same seed and the same calls give the same
// faults, and it starts no goroutines.
type Mem struct {
	mu       sync.Mutex
	rng      *rand.Rand
	names    map[string]*inode // what a running process sees
	durable  map[string]*inode // what is sure to survive a power cut
	dirOps   []dirOp           // the way from durable to names
	boot     int               // files and locks from an earlier boot are dead
	locked   bool
	capacity int64
	changes  int // calls so far that changed or synced something
	haltAt   int // the value of changes at which calls start to fail, or -1
	failSync bool
	refuses  func(name string, from, until int64) bool
}

// dirOp moves a file between names. A creation has no from; a removal no to.
type dirOp struct {
	from, to string
	file     *inode
}

func (op dirOp) apply(names map[string]*inode) {
	if names[op.from] == op.file {
		delete(names, op.from)
	}
	if op.to != "" {
		names[op.to] = op.file
	}
}

// NewMem returns an empty folder whose faults are drawn from seed.
func NewMem(seed uint64) *Mem {
	return &Mem{
		rng:      rand.New(rand.NewPCG(seed, 0)),
		names:    map[string]*inode{},
		durable:  map[string]*inode{},
		capacity: memCapacity,
		haltAt:   -1,
	}
}

// Path implements FS.
func (m *Mem) Path() string { return "(memory)" }

// BlockSize implements FS.
func (m *Mem) BlockSize() int { return memBlockSize }

// Lock implements FS.
func (m *Mem) Lock() (io.Closer, error) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.locked {
		return nil, ErrLocked
	}
	m.locked = true
	return &memLock{m, m.boot}, nil
}

type memLock struct {
	m    *Mem
	boot int
}

func (l *memLock) Close() error {
	l.m.mu.Lock()
	defer l.m.mu.Unlock()
	if l.boot == l.m.boot {
		l.m.locked, l.boot = false, -1
	}
	return nil
}

// List implements FS.
func (m *Mem) List() ([]string, error) {
	m.mu.Lock()
	defer m.mu.Unlock()
	return sortedNames(m.names), nil
}

func sortedNames(names map[string]*inode) []string { return slices.Sorted(maps.Keys(names)) }

// Open implements FS.
func (m *Mem) Open(name string, mode Mode) (File, error) {
	m.mu.Lock()
	defer m.mu.Unlock()
	file := m.names[name]
	switch {
	case mode&Create != 0:
		if err := m.change(); err != nil {
			return nil, err
		}
		if file != nil {
			file.record(fileOp{truncate: true})
			break
		}
		file = &inode{}
		m.record(dirOp{to: name, file: file})
	case file == nil:
		return nil, &fs.PathError{Op: "open", Path: name, Err: fs.ErrNotExist}
	}
	if mode&Direct != 0 {
		file.dropStaleCache()
	}
	return &memFile{m: m, name: name, inode: file, boot: m.boot, direct: mode&Direct != 0}, nil
}

// Rename implements FS.
func (m *Mem) Rename(from, to string) error { return m.move("rename", from, to) }

// Remove implements FS.
func (m *Mem) Remove(name string) error { return m.move("remove", name, "") }

func (m *Mem) move(verb, from, to string) error {
	m.mu.Lock()
	defer m.mu.Unlock()
	if err := m.change(); err != nil {
		return err
	}
	file := m.names[from]
	if file == nil {
		return &fs.PathError{Op: verb, Path: from, Err: fs.ErrNotExist}
	}
	file.unreadable = nil // a file is renamed to be overwritten, and a sector that then fails is a new fault
	m.record(dirOp{from, to, file})
	return nil
}

func (m *Mem) record(op dirOp) {
	op.apply(m.names)
	m.dirOps = append(m.dirOps, op)
}

// SyncDir implements FS.
func (m *Mem) SyncDir() error {
	m.mu.Lock()
	defer m.mu.Unlock()
	if err := m.change(); err != nil {
		return err
	}
	if m.failSync {
		m.failSync = false
		return syscall.EIO
	}
	for _, op := range m.dirOps {
		op.apply(m.durable)
	}
	m.dirOps = m.dirOps[:0]
	return nil
}

// Free implements FS.
func (m *Mem) Free() (int64, error) {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.free(), nil
}

func (m *Mem) free() int64 {
	free := m.capacity
	for _, file := range m.names {
		free -= file.space()
	}
	return max(free, 0)
}

// change admits one call that changes or syncs something.
func (m *Mem) change() error {
	if m.changes == m.haltAt {
		return ErrHalted
	}
	m.changes++
	return nil
}
