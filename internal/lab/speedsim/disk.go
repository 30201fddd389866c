package speedsim

import (
	"bytes"
	"io"
	"slices"
	"sort"

	"corvale.example/harrowgate/internal/base/vfs"
	"corvale.example/harrowgate/internal/proto/wire"
	"corvale.example/harrowgate/internal/replica/store"
	"corvale.example/harrowgate/internal/replica/vsr"
)

// A disk is a replica.Disk that never fails. It shares its entries' bytes with every other
// replica, so that a long run fits in memory, and it notes what each job would have cost.
type disk struct {
	meta        vsr.Meta
	head        vsr.Header
	entries     []vsr.Entry // by op, with no bytes in a hole
	first       vsr.Op      // nothing before it is held
	holes       bool        // there may be one between first and head
	logBytes    int64
	checkpoints []checkpoint // the current one, then the one before it
	received    []byte
	folder      vfs.FS

	// The latest appended entries, from cachedFrom on, are read without the device.
	cachedFrom            vsr.Op
	cachedBytes, maxCache int

	usage *usage
}

// A checkpoint's file is the header of its last entry, and then the state.
type checkpoint struct {
	at   vsr.Header
	file []byte
}

// usage is what a job has done.
type usage struct {
	written, read int // bytes, of the device
	handled       int // bytes that passed through the processor on their way to or from the disk
	syncs         int
	applied       work
}

func newDisk(meta vsr.Meta, scale float64, u *usage) *disk {
	return &disk{
		meta: meta, entries: make([]vsr.Entry, 1), first: 1, cachedFrom: 1, folder: vfs.NewMem(1),
		maxCache: int(store.DefaultCacheSize * min(1, scale)), usage: u,
	}
}

// open returns what a new process finds.
func (d *disk) open() vsr.Recovered {
	d.cachedFrom, d.cachedBytes = d.head.Op+1, 0
	found := vsr.Recovered{Meta: d.meta, Head: d.head}
	if len(d.checkpoints) > 0 {
		found.Checkpoint = d.checkpoints[0].at
	}
	return found
}

func (d *disk) write(bytes int) {
	d.usage.written += bytes
	d.usage.handled += bytes / 4 // writing only adds a checksum
	d.usage.syncs++
}

func (d *disk) read(bytes int) {
	d.usage.read += bytes
	d.usage.handled += bytes
}

func (d *disk) holds(op vsr.Op) bool { return op <= d.head.Op && d.entries[op].Bytes != nil }

func (d *disk) drop(op vsr.Op) {
	d.logBytes -= int64(len(d.entries[op].Bytes))
	d.entries[op].Bytes = nil
}

func (d *disk) SaveMeta(meta vsr.Meta) error {
	d.meta = meta
	d.write(0)
	return nil
}

func (d *disk) Append(entries []vsr.Entry) error {
	size := 0
	for i := range entries {
		size += entries[i].Size()
	}
	d.write(size)
	d.entries, d.head = append(d.entries, entries...), entries[len(entries)-1].Header
	d.logBytes, d.cachedBytes = d.logBytes+int64(size), d.cachedBytes+size
	for ; d.cachedBytes > d.maxCache && d.cachedFrom <= d.head.Op; d.cachedFrom++ {
		d.cachedBytes -= d.entries[d.cachedFrom].Size()
	}
	return nil
}

func (d *disk) Truncate(head vsr.Header) error {
	for op := head.Op + 1; op <= d.head.Op; op++ {
		d.drop(op)
	}
	d.entries, d.head = d.entries[:head.Op+1], head
	d.cachedFrom, d.cachedBytes = head.Op+1, 0
	d.write(0)
	return nil
}

func (d *disk) SetAside([]vsr.Entry) error { return nil }

func (d *disk) Reach(from vsr.Op, maxBytes int) vsr.Op {
	if !d.holds(from) {
		return 0
	}
	for size := 0; d.holds(from) && size < max(1, maxBytes); from++ {
		size += d.entries[from].Size()
	}
	return from
}

func (d *disk) ReadInto(_ *[]byte, from vsr.Op, maxBytes int) ([]vsr.Entry, error) {
	return d.Read(from, maxBytes)
}

func (d *disk) Read(from vsr.Op, maxBytes int) ([]vsr.Entry, error) {
	if !d.holds(from) {
		return nil, vsr.ErrMissing
	}
	entries := slices.Clone(d.entries[from:d.Reach(from, maxBytes)])
	for i := range entries {
		if d.Cached(entries[i].Op) {
			d.usage.handled += entries[i].Size()
		} else {
			d.read(entries[i].Size())
		}
	}
	return entries, nil
}

func (d *disk) Cached(from vsr.Op) bool { return from >= d.cachedFrom }

func (d *disk) Hole(from, through vsr.Op) (first, last vsr.Op, found bool) {
	first = from
	if !d.holes && from >= d.first {
		first = max(from, d.head.Op+1)
	}
	for first <= through && d.holds(first) {
		first++
	}
	if first > through {
		return 0, 0, false
	}
	for last = first; last < through && !d.holds(last+1); {
		last++
	}
	return first, last, true
}

func (d *disk) Fill(entries []vsr.Entry) error {
	size := 0
	for _, e := range entries {
		if !d.holds(e.Op) {
			d.entries[e.Op], d.first, size = e, min(d.first, e.Op), size+e.Size()
		}
	}
	d.write(size)
	d.logBytes += int64(size)
	d.holes = slices.ContainsFunc(d.entries[d.first:], func(e vsr.Entry) bool { return e.Bytes == nil })
	return nil
}

func (d *disk) Locate(number wire.Commit) vsr.Op {
	// A hole has no numbers, so the search looks at the next entry that is held.
	after := sort.Search(len(d.entries), func(i int) bool {
		op := vsr.Op(i)
		for op <= d.head.Op && !d.holds(op) {
			op = max(op+1, d.first)
		}
		return op > d.head.Op || d.entries[op].First() > number
	})
	if after == 0 || !d.holds(vsr.Op(after-1)) {
		return 0
	}
	return vsr.Op(after - 1)
}

func (d *disk) Trim(before vsr.Op) error {
	for ; d.first < before; d.first++ {
		d.drop(d.first)
	}
	return nil
}

func (d *disk) publish(c checkpoint) {
	d.checkpoints = append([]checkpoint{c}, d.checkpoints[:min(1, len(d.checkpoints))]...)
}

func (d *disk) WriteCheckpoint(at vsr.Header, state io.WriterTo) error {
	file := bytes.NewBuffer(at.Append(nil))
	_, err := state.WriteTo(file)
	d.write(file.Len())
	d.publish(checkpoint{at, file.Bytes()})
	return err
}

func (d *disk) load(file []byte, load func(io.Reader) error) error {
	d.read(len(file))
	return load(bytes.NewReader(file[vsr.HeaderSize:]))
}

func (d *disk) ReadCheckpoint(load func(io.Reader) error) error {
	return d.load(d.checkpoints[0].file, load)
}

func (d *disk) CheckpointChunk(op vsr.Op, offset int64, maxBytes int) (vsr.Chunk, error) {
	for _, c := range d.checkpoints {
		if size := int64(len(c.file)); (op == 0 || op == c.at.Op) && offset <= size {
			data := c.file[offset:min(size, offset+int64(maxBytes))]
			d.read(len(data))
			return vsr.Chunk{Op: c.at.Op, Offset: offset, Size: size, Data: data}, nil
		}
	}
	return vsr.Chunk{}, vsr.ErrMissing
}

func (d *disk) ReceiveCheckpoint(c vsr.Chunk) error {
	d.received = append(d.received[:c.Offset], c.Data...)
	d.usage.written += len(c.Data)
	return nil
}

func (d *disk) ReadReceived(load func(io.Reader) error) (vsr.Header, error) {
	at, err := vsr.DecodeHeader(d.received)
	if err != nil {
		return at, vsr.ErrMissing
	}
	return at, d.load(d.received, load)
}

func (d *disk) InstallCheckpoint() error {
	at, err := vsr.DecodeHeader(d.received)
	if err != nil {
		return err
	}
	d.publish(checkpoint{at, d.received})
	d.entries = append(d.entries, make([]vsr.Entry, at.Op-d.head.Op)...)
	d.head, d.received, d.holes = at, nil, true
	d.cachedFrom, d.cachedBytes = at.Op+1, 0
	d.write(0)
	return nil
}

func (d *disk) Checkpoints() (size int64) {
	for _, c := range d.checkpoints {
		size += int64(len(c.file))
	}
	return size
}

func (d *disk) Used() int64 { return d.logBytes + d.Checkpoints() }

func (d *disk) Folder() vfs.FS { return d.folder }

func (d *disk) Free() (int64, error) { return 1 << 50, nil }

func (d *disk) MakeRoom(int64, int64) error { return nil }

func (d *disk) PresumeReplaced(int64, int64) error { return nil }

func (d *disk) GiveUpUnreadable() (bool, error) { return false, nil }

func (d *disk) HoldReserve(int, int64) error { return nil }

func (d *disk) Economize(bool) {}

func (d *disk) Expect(int64) {}

func (d *disk) Reserve() int64 { return 0 }

// Reread implements vsr.Disk.
func (d *disk) Reread(from vsr.Op, maxBytes int) ([]vsr.Entry, error) { return d.Read(from, maxBytes) }

func (*disk) Unchecked() int64 { return 0 }

func (*disk) CheckNext() (int64, error) { return 0, nil }

func (*disk) MendMeta() (bool, error) { return false, nil }

func (*disk) CheckEnd(int) (bool, error) { return true, nil }

func (*disk) Provisional() bool                     { return false }
func (*disk) Unreadable() bool                      { return false }
func (*disk) Overflowed() bool                      { return false }
func (d *disk) TrimForReceived(before vsr.Op) error { return d.Trim(before) }
func (*disk) Retry() error                          { return nil }
