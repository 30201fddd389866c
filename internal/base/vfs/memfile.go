package vfs

import (
	"io"
	"io/fs"
	"math/rand/v2"
	"slices"
	"syscall"
)

// inode is the contents of a file in a Mem.
type inode struct {
	cache   []byte   // what reads see
	durable []byte   // what is sure to survive a power cut
	ops     []fileOp // unsynced changes, oldest first
	opData  []byte   // the bytes that they wrote, end to end
	stale   bool     // a failed sync left writes in cache that are on no disk

	allocated  int64   // see File.Allocate
	unreadable []int64 // offsets whose blocks of osBlockSize cannot be read until they are written again
}

// space returns what the file takes of the capacity.
func (f *inode) space() int64 { return max(int64(len(f.cache)), f.allocated) }

// fileOp is a write of n bytes at off, or a truncation to off.
type fileOp struct {
	off, n   int
	truncate bool
}

func resize(b []byte, size int) []byte {
	if size <= len(b) {
		return b[:size]
	}
	return append(b, make([]byte, size-len(b))...)
}

// apply makes the change to b, taking what it writes from the start of data.
func (op fileOp) apply(b, data []byte) []byte {
	if op.truncate || op.off+op.n > len(b) {
		b = resize(b, op.off+op.n)
	}
	copy(b[op.off:], data[:op.n])
	return b
}

func (f *inode) record(op fileOp, data ...byte) {
	if op.truncate {
		f.allocated = 0
	}
	f.unreadable = slices.DeleteFunc(f.unreadable, func(at int64) bool { return int(at) >= op.off && (op.truncate || int(at) < op.off+op.n) })
	f.cache = op.apply(f.cache, data)
	f.ops = append(f.ops, op)
	f.opData = append(f.opData, data...)
}

// replay applies every unsynced change to b.
func (f *inode) replay(b []byte) []byte {
	data := f.opData
	for _, op := range f.ops {
		b = op.apply(b, data)
		data = data[op.n:]
	}
	return b
}

// replayTorn applies a random part of the unsynced changes to b.
func (f *inode) replayTorn(b []byte, rng *rand.Rand) []byte {
	data := f.opData
	for _, op := range f.ops {
		switch fate := rng.IntN(4); {
		case fate == 0: // lost
		case fate == 1 || op.truncate:
			b = op.apply(b, data)
		case fate == 2: // cut short
			end := (op.off + rng.IntN(op.n+1)) &^ (memSectorSize - 1)
			if end > op.off {
				b = fileOp{off: op.off, n: end - op.off}.apply(b, data)
			}
		default: // sectors missing anywhere: many, or very few
			odds := 2 << rng.IntN(5)
			for off, end := op.off, op.off+op.n; off < end; {
				next := min(off|(memSectorSize-1)+1, end)
				if rng.IntN(odds) != 0 {
					b = fileOp{off: off, n: next - off}.apply(b, data[off-op.off:])
				}
				off = next
			}
		}
		data = data[op.n:]
	}
	return b
}

func (f *inode) makeDurable(durable []byte) {
	f.durable, f.ops, f.opData = durable, f.ops[:0], f.opData[:0]
}

func (f *inode) dropStaleCache() {
	if f.stale {
		f.cache, f.stale = f.replay(slices.Clone(f.durable)), false
	}
}

type memFile struct {
	m      *Mem
	name   string // when it was opened
	inode  *inode
	boot   int // -1 once closed
	direct bool
}

// check refuses a closed file, and Direct I/O that a real system would refuse.
func (f *memFile) check(b []byte, off int64) error {
	switch {
	case f.boot != f.m.boot:
		return fs.ErrClosed
	case off < 0, f.direct && !isAligned(b, off, memBlockSize):
		return syscall.EINVAL
	}
	return nil
}

func (f *memFile) change(b []byte, off int64) error {
	if err := f.check(b, off); err != nil {
		return err
	}
	return f.m.change()
}

func (f *memFile) ReadAt(b []byte, off int64) (int, error) {
	f.m.mu.Lock()
	defer f.m.mu.Unlock()
	if err := f.check(b, off); err != nil {
		return 0, err
	}
	if slices.ContainsFunc(f.inode.unreadable, func(at int64) bool { return at|(osBlockSize-1) >= off && at&^(osBlockSize-1) < off+int64(len(b)) }) {
		return 0, syscall.EIO
	}
	cache := f.inode.cache
	if until := min(off+int64(len(b)), int64(len(cache))); f.m.refuses != nil && off < until && f.m.refuses(f.name, off, until) {
		return 0, syscall.EIO
	}
	n := copy(b, cache[min(off, int64(len(cache))):])
	if n < len(b) {
		return n, io.EOF
	}
	return n, nil
}

func (f *memFile) WriteAt(b []byte, off int64) (n int, err error) {
	f.m.mu.Lock()
	defer f.m.mu.Unlock()
	if err := f.change(b, off); err != nil {
		return 0, err
	}
	if growth := off + int64(len(b)) - f.inode.space(); growth > 0 && f.m.capacity != memCapacity {
		if excess := growth - f.m.free(); excess > 0 {
			b, err = b[:max(int64(len(b))-excess, 0)], syscall.ENOSPC
		}
	}
	if len(b) > 0 {
		f.inode.record(fileOp{off: int(off), n: len(b)}, b...)
	}
	return len(b), err
}

func (f *memFile) Truncate(size int64) error {
	f.m.mu.Lock()
	defer f.m.mu.Unlock()
	if err := f.change(nil, size); err != nil {
		return err
	}
	f.inode.record(fileOp{off: int(size), truncate: true})
	return nil
}

func (f *memFile) Allocate(size int64) error {
	f.m.mu.Lock()
	defer f.m.mu.Unlock()
	if err := f.check(nil, 0); err != nil {
		return err
	}
	if f.m.capacity != memCapacity && size-f.inode.space() > f.m.free() {
		return syscall.ENOSPC
	}
	f.inode.allocated = max(f.inode.allocated, size)
	return nil
}

func (f *memFile) Sync() error {
	f.m.mu.Lock()
	defer f.m.mu.Unlock()
	if err := f.change(nil, 0); err != nil {
		return err
	}
	if f.m.failSync {
		f.m.failSync, f.inode.stale = false, true
		f.inode.makeDurable(f.inode.replayTorn(f.inode.durable, f.m.rng))
		return syscall.EIO
	}
	f.inode.makeDurable(f.inode.replay(f.inode.durable))
	return nil
}

func (f *memFile) Size() (int64, error) {
	f.m.mu.Lock()
	defer f.m.mu.Unlock()
	return int64(len(f.inode.cache)), f.check(nil, 0)
}

func (f *memFile) Close() error {
	f.m.mu.Lock()
	defer f.m.mu.Unlock()
	err := f.check(nil, 0)
	f.boot = -1
	return err
}
