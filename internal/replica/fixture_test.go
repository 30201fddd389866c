package replica

import (
	"math/rand/v2"
	"testing"
	"time"

	"corvale.example/harrowgate/internal/base/vfs"
	"corvale.example/harrowgate/internal/proto/wire"
	"corvale.example/harrowgate/internal/replica/broker"
	"corvale.example/harrowgate/internal/replica/store"
	"corvale.example/harrowgate/internal/replica/vsr"
)

// A cluster is three nodes whose messages and jobs all run in one queue.
type cluster struct {
	t       testing.TB
	now     time.Duration
	random  *rand.Rand
	nodes   []*Node
	disks   []*testDisk
	queue   []func()
	cut     bool  // replicas cannot hear each other
	dead    *Node // no replica hears this one
	stalled bool  // no write to a log ever ends
}

type testDisk struct {
	*store.Store
	fs   *vfs.Mem
	free int64 // what Free says, or realFree

	slow    bool // writes to its log wait until resume
	waiting []func()
}

const realFree = -1

func (d *testDisk) Free() (int64, error) {
	if d.free == realFree {
		return d.Store.Free()
	}
	return d.free, nil
}

type testHost struct {
	*cluster
	index int
}

func (h testHost) Now() time.Duration      { return h.now }
func (h testHost) Random() uint64          { return h.random.Uint64() }
func (h testHost) Spawn(work, done func()) { h.queue = append(h.queue, work, done) }

func (h testHost) Run(lane vsr.Lane, work, done func()) {
	switch d := h.disks[h.index]; {
	case lane == vsr.LaneLog && h.stalled:
	case lane == vsr.LaneLog && d.slow:
		d.waiting = append(d.waiting, work, done)
	default:
		h.Spawn(work, done)
	}
}

func (c *cluster) resume(d *testDisk) {
	c.queue, d.slow, d.waiting = append(c.queue, d.waiting...), false, nil
}

func (h testHost) Send(to int, m vsr.Message) {
	if !h.cut && (h.dead == nil || h.dead != h.nodes[h.index]) {
		h.queue = append(h.queue, func() {
			h.nodes[to].Clock().Hear(h.nodes[h.index].Clock().Told())
			h.nodes[to].Step(h.index, m)
		})
	}
}

func newCluster(t testing.TB, change func(*Config)) *cluster {
	c := &cluster{t: t, random: rand.New(rand.NewPCG(1, 2))}
	for i := range 3 {
		config := Config{Config: vsr.Config{Index: i, Replicas: 3}, Limits: broker.DefaultLimits(), DiskBudget: 2 << 20}
		if change != nil {
			change(&config)
		}
		fs, id := vfs.NewMem(1), store.Identity{Replica: i}
		if err := store.Format(fs, id); err != nil {
			t.Fatal(err)
		}
		s, found, err := store.Open(fs, id, store.Options{SegmentSize: store.SegmentSizeFor(config.DiskBudget)})
		if err != nil {
			t.Fatal(err)
		}
		c.disks = append(c.disks, &testDisk{Store: s, fs: fs, free: 1 << 40})
		c.nodes = append(c.nodes, New(config, testHost{c, i}, c.disks[i], found))
	}
	c.pass(time.Second)
	return c
}

func (c *cluster) drain() {
	for len(c.queue) > 0 {
		next := c.queue[0]
		c.queue = c.queue[1:]
		next()
	}
	for _, n := range c.nodes {
		if err := n.Err(); err != nil {
			c.t.Fatal(err)
		}
	}
}

func (c *cluster) pass(d time.Duration) {
	for end := c.now + d; c.now < end; c.now += TickInterval {
		for _, n := range c.nodes {
			n.Tick()
		}
		c.drain()
	}
}

func (c *cluster) primary() *Node {
	c.t.Helper()
	for _, n := range c.nodes {
		if n.Status().IsPrimary {
			return n
		}
	}
	c.t.Fatal("no primary")
	return nil
}

// backup returns the index of the nth node after the primary.
func (c *cluster) backup(nth int) int { return (c.primary().config.Index + nth) % len(c.nodes) }

// A link is an edge's end of a connection to one node.
type link struct {
	*cluster
	node    *Node
	edge    *Edge
	types   []wire.Type
	state   wire.State
	grant   wire.Grant
	revoked []wire.Revocation
	answers map[uint64]wire.Frame // the first of each batch
	records []wire.Delivery
	lastID  uint64
}

func (c *cluster) connect(n *Node) *link {
	l := &link{cluster: c, node: n, answers: map[uint64]wire.Frame{}}
	l.edge, _ = n.Connect(wire.LatestFormat, func(frame []byte) {
		if err := l.take(frame); err != nil {
			c.t.Fatal(err)
		}
	})
	n.Ping(l.edge, 0)
	return l
}

func (l *link) take(f wire.Frame) (err error) {
	l.types = append(l.types, f.Type())
	switch f.Type() {
	case wire.TypeState:
		err = l.state.Decode(f.Body())
	case wire.TypeGrant:
		err = l.grant.Decode(f.Body())
	case wire.TypeCopyCount:
	case wire.TypeRevoked:
		var m wire.Revoked
		err = m.Decode(f.Body())
		l.revoked = append(l.revoked, m.List...)
	case wire.TypeDelivery:
		var m wire.Delivery
		err = m.Decode(f.Body())
		l.records = append(l.records, m)
	default:
		var m wire.Answers
		if err = m.Decode(f.Body()); err == nil && len(m.Frames) > 0 {
			l.answers[m.ID], _, err = wire.NextAnswer(m.Frames)
		}
	}
	return err
}

func (l *link) frame(frame []byte) {
	l.t.Helper()
	if err := l.node.Frame(l.edge, frame); err != nil {
		l.t.Fatal(err)
	}
}

// send sends a client's frame as a batch of its own, and returns the batch's id.
func (l *link) send(batch wire.Batch, kind wire.Kind, name string, frame wire.Frame) uint64 {
	l.lastID++
	command := wire.Command{Kind: kind, Key: wire.KeyOf(name), Name: []byte(name), Body: frame.Body(), Heard: l.state.Commit}
	batch.ID, batch.View, batch.Commands = l.lastID, l.state.View, command.Append(nil)
	l.frame(batch.Append(nil))
	return batch.ID
}

// submit sends write number request of name's one session, which it registers
// if need be, and returns the batch's id.
func (l *link) submit(name string, request wire.RequestNum, size int) uint64 {
	topic, payload := []byte("t/"+name), make([]byte, size)
	s := wire.Submit{
		Nonce: wire.KeyOf(name), Since: 1, Window: wire.MaxWindow, First: request,
		Writes: []wire.Write{{Checksum: wire.Checksum(topic, payload), Topic: topic, Payload: payload}},
	}
	return l.send(wire.Batch{}, wire.KindSubmit, name, s.Append(nil))
}

// outcome returns what a submit was told, or 0 if nothing.
func (l *link) outcome(id uint64) wire.Result {
	var a wire.Answer
	if l.answers[id] == nil {
		return 0
	}
	if err := a.Decode(l.answers[id].Body()); err != nil {
		l.t.Fatal(err)
	}
	if len(a.Replies) > 0 {
		return a.Replies[0].Result
	}
	return a.Result
}

func (l *link) write(name string, request wire.RequestNum, size int) wire.Result {
	id := l.submit(name, request, size)
	l.drain()
	return l.outcome(id)
}

func expect[T comparable](t *testing.T, what string, got, want T) {
	t.Helper()
	if got != want {
		t.Fatalf("%s: got %v, want %v", what, got, want)
	}
}
