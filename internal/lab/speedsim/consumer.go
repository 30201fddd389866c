package speedsim

import (
	"fmt"
	"slices"
	"time"

	"corvale.example/harrowgate/internal/edge"
	"corvale.example/harrowgate/internal/edge/reads"
	"corvale.example/harrowgate/internal/proto/wire"
)

// consumerRate is the bytes a second that a consumer can take, at scale 1.
const consumerRate = 300e6

// A readSide runs the part of an edge that serves readers.
type readSide struct {
	edge    *edgeHost
	process *process
	core    *reads.Core
	links   map[reads.Link]*link
}

func newReadSide(e *edgeHost) *readSide {
	s := &readSide{edge: e, process: e.process, links: map[reads.Link]*link{}}
	s.core = reads.New(reads.Config{Replicas: len(e.w.replicas), Seed: e.w.rand.Uint64()}, s)
	return s
}

func (s *readSide) tick() { s.core.Tick(s.edge.w.now, s.edge.core.Cluster(s.edge.w.now)) }

// Barrier implements reads.Host.
func (s *readSide) Barrier() {
	w := s.edge.w
	s.process.later(0, func() {
		s.edge.core.Barrier(w.now, func(answer reads.Confirmation) {
			s.process.later(0, func() { s.core.Confirmed(w.now, answer) })
		})
		s.edge.flush()
	})
}

// Send implements reads.Host.
func (s *readSide) Send(id reads.Link, frames []byte) {
	w := s.edge.w
	l, dialled := s.links[id]
	if !dialled {
		down := func() { s.core.Down(w.now, id) }
		l = w.replicas[id.Replica].accept(s.process, func(f wire.Frame) {
			if err := s.core.Frame(w.now, id, f); err != nil {
				w.failf("an edge refused records from replica %d: %w", id.Replica, err)
			}
		}, down)
		s.links[id] = l
		if l == nil {
			s.process.later(2*hopDelay, down)
		}
	}
	if l != nil {
		l.send(slices.Clone(frames))
	}
}

// Close implements reads.Host.
func (s *readSide) Close(id reads.Link) {
	if l := s.links[id]; l != nil {
		l.close()
	}
	delete(s.links, id)
}

// A consumer reads its sources from the first record, over one connection, and keeps no named position.
type consumer struct {
	w      *world
	name   string
	prefix string
	speed  float64 // records a second

	conn     *clientConn
	side     *readSide
	client   *reads.Client
	nextEdge int
	fetchID  uint64
	position wire.Commit
	records  int
}

func newConsumer(w *world, index int) *consumer {
	spec := &w.scenario.Consumers[index]
	c := &consumer{w: w, name: spec.Name, speed: spec.Speed, nextEdge: index}
	if len(spec.Sources) == 1 {
		c.prefix = w.scenario.Groups[spec.Sources[0]].Prefix()
	}
	w.at(at(spec.Start), c.keepConnected)
	return c
}

func (c *consumer) keepConnected() {
	if c.conn == nil || c.conn.ended || c.conn.server.dead {
		c.connect(c.w.edges[c.nextEdge%len(c.w.edges)])
		c.nextEdge++
	}
	c.w.after(100*ms, c.keepConnected)
}

func (c *consumer) connect(e *edgeHost) {
	c.side, c.client = e.reads, reads.NewClient(c)
	c.conn = &clientConn{
		identity: edge.Identity{Name: fmt.Sprint("consumer-", c.name), Role: edge.Consumer, Speaks: wire.LatestFormat},
		closed:   func() {},
		reply: func(f wire.Frame) {
			if f.Type() == wire.TypeGreeting {
				c.ask(0)
			}
		},
		read: func(out edge.Outcome) { c.side.core.Ask(c.w.now, c.client, out.Read) },
	}
	c.conn.open(e)
}

func (c *consumer) ask(delay time.Duration) {
	c.fetchID += 1 << 32
	conn, fetch := c.conn, wire.Fetch{ID: c.fetchID, After: c.position, Wait: 10_000, Ahead: wire.Unasked, Prefix: []byte(c.prefix)}
	c.w.after(delay+2*hopDelay, func() { conn.take(fetch.Append(nil)) })
}

// Deliver implements reads.Sink.
func (c *consumer) Deliver(a *reads.Answer) {
	w, side, size := c.w, c.side, 0
	for _, run := range a.Records() {
		size += len(run)
	}
	side.process.later(max(lasts(size, consumerRate*w.scale), lasts(int(a.Count), c.speed)), func() {
		switch {
		case a.Result != wire.OK:
			c.ask(50 * ms)
		case !a.More():
			c.position, c.records = a.Through, c.records+int(a.Count)
			c.ask(0)
		default:
			c.position, c.records = a.Through, c.records+int(a.Count)
		}
		side.core.Taken(w.now, a)
	})
}

// Drop implements reads.Sink.
func (c *consumer) Drop() {
	side, client := c.side, c.client
	c.conn.hangUp()
	side.process.later(0, func() { side.core.Close(c.w.now, client) })
}

// Acked implements reads.Sink. A simulated answer arrives all at once.
func (*consumer) Acked() uint64 { return 0 }
