package vfs

import (
	"errors"
	"maps"
	"math/rand/v2"
	"slices"
)

// ErrHalted is what a Mem returns once the point set by HaltAfter is reached.
var ErrHalted = errors.New("the machine has halted")

// HaltAfter lets n more calls change or sync something, and fails all later
// ones with ErrHalted until Kill or PowerCut. It puts a crash in the middle of
// an operation that takes several calls.
func (m *Mem) HaltAfter(n int) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.haltAt = m.changes + n
}

// Kill ends the process that uses the folder: its files close and its lock
// is freed. Unsynced changes stay visible, and stay unsynced.
func (m *Mem) Kill() {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.kill()
}

func (m *Mem) kill() {
	m.boot++
	m.locked, m.haltAt, m.failSync = false, -1, false
}

// PowerCut is Kill, and then each unsynced change is kept, lost or torn,
// whatever happened to those before it.
func (m *Mem) PowerCut() {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.kill()
	m.names = m.survivors(m.rng)
	m.durable, m.dirOps = maps.Clone(m.names), nil
}

// Clone returns a separate folder that holds what a power cut now might leave.
// It does not disturb m.
func (m *Mem) Clone(seed uint64) *Mem {
	m.mu.Lock()
	defer m.mu.Unlock()
	c := NewMem(seed)
	c.names = m.survivors(c.rng)
	c.durable, c.capacity = maps.Clone(c.names), m.capacity
	return c
}

func (m *Mem) survivors(rng *rand.Rand) map[string]*inode {
	names := maps.Clone(m.durable)
	for _, op := range m.dirOps {
		if rng.IntN(2) == 0 {
			continue
		}
		// A file has one name, even if the rename before this one was lost.
		maps.DeleteFunc(names, func(_ string, f *inode) bool { return f == op.file })
		op.apply(names)
	}
	for _, name := range sortedNames(names) {
		data := names[name].replayTorn(slices.Clone(names[name].durable), rng)
		names[name] = &inode{cache: data, durable: slices.Clone(data), allocated: names[name].allocated, unreadable: slices.Clone(names[name].unreadable)}
	}
	return names
}

// FailNextSync makes the next Sync or SyncDir fail, as Linux does it: some of
// the file's unsynced writes never reach the disk, yet cached reads still show
// them and a later Sync succeeds.
func (m *Mem) FailNextSync() {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.failSync = true
}

// SetCapacity limits the total size of the files. A write that would pass the
// limit stores what fits and fails with ENOSPC.
func (m *Mem) SetCapacity(bytes int64) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.capacity = bytes
}

// LeaveFree acts as another program that takes all of the file system but so many bytes.
func (m *Mem) LeaveFree(bytes int64) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.capacity = bytes
	for _, file := range m.names {
		m.capacity += file.space()
	}
}

// Capacity returns the limit on the total size of the files.
func (m *Mem) Capacity() int64 {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.capacity
}

// FlipBit inverts one bit of a file, on the disk and in the cache. It reports
// whether the file has that bit on the disk. If an unsynced write covers the
// bit, the fault can pass: the bit may read well again after a power cut.
func (m *Mem) FlipBit(name string, bit int64) bool {
	m.mu.Lock()
	defer m.mu.Unlock()
	file := m.names[name]
	return file != nil && file.flip(bit)
}

// FlipRandomBit inverts one synced bit of a file chosen at random, and returns
// the file's name, or "" if every file is empty.
func (m *Mem) FlipRandomBit() string {
	return m.spoilAtRandom(func(f *inode, bit int64) { f.flip(bit) })
}

// LoseSector makes every read of the 4 KiB around a byte of a file fail with EIO, until that byte is written again.
func (m *Mem) LoseSector(name string, offset int64) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.names[name].unreadable = append(m.names[name].unreadable, offset)
}

// RefuseReads makes the chosen reads fail with EIO, until it is called with nil. It harms no byte, so a Clone reads well.
func (m *Mem) RefuseReads(chosen func(name string, from, until int64) bool) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.refuses = chosen
}

// LoseRandomSector is to LoseSector what FlipRandomBit is to FlipBit.
func (m *Mem) LoseRandomSector() string {
	return m.spoilAtRandom(func(f *inode, bit int64) { f.unreadable = append(f.unreadable, bit/8) })
}

// LoseRandomFile is LoseSector for every sector of one file, whose name it returns.
func (m *Mem) LoseRandomFile() string {
	return m.spoilAtRandom(func(f *inode, _ int64) {
		for at := 0; at < len(f.durable); at += osBlockSize {
			f.unreadable = append(f.unreadable, int64(at))
		}
	})
}

func (m *Mem) spoilAtRandom(spoil func(f *inode, bit int64)) string {
	m.mu.Lock()
	defer m.mu.Unlock()
	names := slices.DeleteFunc(sortedNames(m.names), func(name string) bool {
		return len(m.names[name].durable) == 0
	})
	if len(names) == 0 {
		return ""
	}
	name := names[m.rng.IntN(len(names))]
	spoil(m.names[name], m.rng.Int64N(8*int64(len(m.names[name].durable))))
	return name
}

func (f *inode) flip(bit int64) bool {
	if bit/8 >= int64(len(f.durable)) {
		return false
	}
	f.durable[bit/8] ^= 1 << (bit % 8)
	if bit/8 < int64(len(f.cache)) {
		f.cache[bit/8] ^= 1 << (bit % 8)
	}
	return true
}
