package moving

import (
	"bytes"
	"context"
	"io"
	"net"
	"sync"
	"time"

	"corvale.example/harrowgate/internal/replica/clock"
	"corvale.example/harrowgate/internal/replica/vsr"
)

// The stage's log grows by 550 entries and 45 MB a second, as under 150,000 writes/s.
const (
	entryBytes = 82_000
	entryEvery = time.Second / 550

	diskTime    = 7 * time.Millisecond // to read a piece, or to write one
	networkRate = 250e6                // bytes a second
)

// A stage is all that surrounds a Follower and its Source: a log that is being written, two disks
// and a network. It tells the mover that it may take over as soon as that asks.
type stage struct {
	quietRate, logRate int64 // the follower's, and what the source says
	writesWait         bool

	Replica // nil: a backup is asked only for the methods below

	rate            int64
	roundTrip       time.Duration
	behind          time.Duration // how long the log had been written when the move began
	ended           bool          // it was written no further
	checkpointBytes int64
	found           vsr.Recovered // on the mover's disk at first
	checkpointEvery time.Duration // or 0 for none

	mover   *Follower
	began   time.Time
	serving sync.WaitGroup
	sums    []uint64 // of the entries that have been made

	stored    int // entries
	sent      int64
	mostAhead int // requests whose answers the mover had yet to read
}

func (s *stage) State() State {
	written := s.behind
	if !s.ended {
		written += time.Since(s.began)
	}
	state := State{Serving: true, LogRate: s.logRate, WritesWait: s.writesWait, Applied: vsr.Op(written / entryEvery)}
	if s.checkpointEvery > 0 {
		state.Checkpoint = vsr.Op(written.Truncate(s.checkpointEvery) / entryEvery)
	}
	return state
}

func (*stage) IsShutOut(int, uint64) bool { return false }

func (*stage) Lend(int, vsr.Op, bool)  {}
func (*stage) Len() int                { return 2 }
func (*stage) Address(_, _ int) string { return "" }

// Learn is called with each answer.
func (s *stage) Learn([]byte) ([]int, error) {
	s.mostAhead = max(s.mostAhead, s.mover.peers[1].unanswered+1)
	return nil, nil
}

func (s *stage) entry(op vsr.Op) vsr.Entry {
	h := vsr.Header{Op: op, Time: time.Duration(op) * entryEvery}
	for len(s.sums) < int(op)-1 {
		s.entry(vsr.Op(len(s.sums) + 1))
	}
	if op > 1 {
		h.Parent = s.sums[op-2]
	}
	e := vsr.Seal(h, make([]byte, entryBytes))
	if len(s.sums) < int(op) {
		s.sums = append(s.sums, e.Sum)
	}
	return e
}

// oldDisk is the source's.
type oldDisk struct {
	vsr.Disk
	*stage
}

func (d oldDisk) Read(from vsr.Op, maxBytes int) (entries []vsr.Entry, _ error) {
	for op := from; op <= d.State().Applied && len(entries)*entryBytes < maxBytes; op++ {
		entries = append(entries, d.entry(op))
	}
	d.sent += int64(len(entries) * entryBytes)
	time.Sleep(diskTime)
	return entries, nil
}

func (d oldDisk) CheckpointChunk(op vsr.Op, offset int64, maxBytes int) (vsr.Chunk, error) {
	newest := d.State().Checkpoint
	if op == 0 {
		op = newest
	}
	if newest > op+vsr.Op(d.checkpointEvery/entryEvery)+1 {
		return vsr.Chunk{}, vsr.ErrMissing
	}
	data := d.entry(op).Bytes[:vsr.HeaderSize]
	data = append(data, make([]byte, maxBytes)...)[:min(int64(maxBytes), d.checkpointBytes-offset)]
	d.sent += int64(len(data))
	time.Sleep(diskTime)
	return vsr.Chunk{Op: op, Offset: offset, Size: d.checkpointBytes, Data: data}, nil
}

// newDisk is the mover's. It keeps nothing but the header with which a checkpoint begins.
type newDisk struct {
	vsr.Disk
	*stage
	received vsr.Header
}

func (d *newDisk) Append(entries []vsr.Entry) error {
	d.stored += len(entries)
	time.Sleep(diskTime)
	return nil
}

func (d *newDisk) ReceiveCheckpoint(c vsr.Chunk) (err error) {
	if c.Offset == 0 {
		d.received, err = vsr.DecodeHeader(c.Data)
	}
	time.Sleep(diskTime)
	return err
}

func (d *newDisk) ReadReceived(func(io.Reader) error) (vsr.Header, error) { return d.received, nil }

func (*newDisk) AdoptReceived() error      { return nil }
func (*newDisk) MakeRoom(_, _ int64) error { return nil }
func (*newDisk) Used() int64               { return 0 }

func (*newDisk) Hole(_, _ vsr.Op) (first, last vsr.Op, found bool) { return 0, 0, false }
func (*newDisk) Read(vsr.Op, int) ([]vsr.Entry, error)             { return nil, vsr.ErrMissing }
func (*newDisk) InstallCheckpoint() error                          { return nil }
func (*newDisk) SaveMeta(vsr.Meta) error                           { return nil }
func (*newDisk) Provisional() bool                                 { return false }
func (*newDisk) Trim(vsr.Op) error                                 { return nil }

// A node applies at once what it is given.
type node struct {
	Node // nil: a move needs only the methods below
	head vsr.Header
}

func (*node) HearClock(clock.Count) {}

func (n *node) Inherit(entries []vsr.Entry) (vsr.Header, vsr.Op) {
	for _, e := range entries {
		n.head = e.Header
	}
	return n.head, n.head.Op
}

// dial reaches the Source at replica 1. Replica 0 is the primary.
func (s *stage) dial(ctx context.Context, replica int, _ string) (net.Conn, error) {
	there, back := make(chan packet, 64), make(chan packet, 64)
	near, far := &end{stage: s, in: back, out: there}, &end{stage: s, in: there, out: back}
	s.serving.Go(func() {
		defer close(back)
		if replica == 1 {
			(&Source{Index: 1, Replica: s, Disk: oldDisk{stage: s}}).Serve(ctx, far, 1)
			return
		}
		for l, r := newLine(far), new(request); l.Decode(r) == nil; r = new(request) {
			_ = l.Encode(answer{ShutOut: r.Want == wantTakeOver})
		}
	})
	return near, nil
}

type packet struct {
	bytes   []byte
	arrives time.Time
}

// An end is one end of a connection.
type end struct {
	net.Conn // nil: a mover uses only the methods below
	*stage
	in, out chan packet
	unread  bytes.Buffer
	busy    time.Time // until when it sends what it has been given
}

func (e *end) Write(b []byte) (int, error) {
	e.busy = e.busy.Add(max(time.Since(e.busy), 0)).Add(time.Duration(float64(len(b)) / networkRate * float64(time.Second)))
	e.out <- packet{bytes.Clone(b), e.busy.Add(e.roundTrip / 2)}
	return len(b), nil
}

func (e *end) Read(b []byte) (int, error) {
	if e.unread.Len() == 0 {
		p, open := <-e.in
		if !open {
			return 0, io.EOF
		}
		time.Sleep(time.Until(p.arrives))
		e.unread = *bytes.NewBuffer(p.bytes)
	}
	return e.unread.Read(b)
}

func (*end) SetDeadline(time.Time) error { return nil }

func (e *end) Close() error {
	close(e.out)
	return nil
}
