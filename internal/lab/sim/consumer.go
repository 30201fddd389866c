package sim

import (
	"fmt"

	"corvale.example/harrowgate/internal/edge"
	"corvale.example/harrowgate/internal/proto/wire"
)

// A consumer keeps a named position through an edge, and reads from one
// replica after another.
type consumer struct {
	w            *World
	name, prefix string
	conn         *connection
	opened       bool
	position     uint64 // it has every record through here
	named        uint64 // as the cluster last confirmed
	readers      []*reader
}

func newConsumer(w *World, i int) *consumer {
	c := &consumer{w: w, name: fmt.Sprint("consumer", i), prefix: []string{"", "a/"}[i%2]}
	for _, m := range w.machines {
		c.readers = append(c.readers, &reader{w: w, machine: m})
	}
	w.self.every(pick(w.rand, 50*ms, 150*ms, 500*ms), c.tick)
	return c
}

func (c *consumer) tick() {
	w := c.w
	if c.conn == nil {
		c.conn = w.connect(w.self, edge.Identity{Name: c.name, Role: edge.Consumer}, c.receive, func() { c.conn = nil })
	}
	request := wire.Position{Op: wire.PositionOpen, Name: []byte(c.name), Prefix: []byte(c.prefix)}
	if c.opened {
		request.Op, request.Commit = wire.PositionAdvance, c.position
		c.read()
	}
	if !c.opened || c.position > c.named {
		c.conn.send(request.Append(nil))
	}
}

func (c *consumer) read() {
	after := c.position
	from := pick(c.w.rand, c.readers...)
	if from.waiting() && (c.w.healed || c.w.chance(0.7)) {
		return
	}
	from.read(c.prefix, after, func(r *wire.Records) {
		switch {
		case after != c.position:
		case r.Result == wire.OK:
			c.position = r.Through
			if r.Through > after && r.Through < r.Head {
				c.read()
			}
		case r.Result == wire.Truncated:
			c.w.failf("retention passed %s: it is at %d, and the floor is %d", c.name, after, r.Floor)
		}
	})
}

func (c *consumer) receive(f wire.Frame) {
	var m wire.Positioned
	if f.Type() != wire.TypePositioned || m.Decode(f.Body()) != nil || m.Result != wire.OK {
		return
	}
	if !c.opened {
		c.opened, c.position = true, m.Commit
	}
	if m.Commit > c.position {
		c.w.failf("the position of %s is %d, but it has read only through %d", c.name, m.Commit, c.position)
	}
	c.named = max(c.named, m.Commit)
}

func (c *consumer) lacking() string {
	if want := c.w.oracle.lastRecord(); !c.opened || c.position < want {
		return fmt.Sprintf("%s has read through %d of %d", c.name, c.position, want)
	}
	for _, r := range c.readers {
		if r.waiting() && !r.calm {
			return fmt.Sprintf("replica %d has not answered a read of %s", r.machine.index, c.name)
		}
	}
	return ""
}

// A reader reads one replica as an edge does, and shows the oracle every answer.
type reader struct {
	w       *World
	machine *machine
	link    *link
	request wire.Read
	then    func(*wire.Records) // nil once answered
	calm    bool                // the request was made after the faults ended
}

// waiting reports whether the replica owes an answer.
func (r *reader) waiting() bool { return r.then != nil && r.link != nil && !r.link.broken }

// read asks, and forgets any earlier question.
func (r *reader) read(prefix string, after uint64, then func(*wire.Records)) {
	r.request = wire.Read{
		ID: r.request.ID + 1, After: after, Prefix: []byte(prefix),
		Limit: pick[uint32](r.w.rand, 0, 0, 1, 7), MaxBytes: pick[uint32](r.w.rand, 0, 0, 600),
		Wait: pick[uint32](r.w.rand, 0, 0, 30, 400),
	}
	r.calm = r.w.healed
	if r.waiting() {
		r.link.sever() // a link takes one read at a time
	}
	if r.link == nil || r.link.broken {
		r.link = r.machine.accept(r.w.self, r.receive, func() {})
	}
	if r.then = then; r.link != nil {
		r.link.send(r.request.Append(nil))
	}
}

func (r *reader) receive(f wire.Frame) {
	var m wire.Records
	if f.Type() != wire.TypeRecords || m.Decode(f.Body()) != nil || m.ID != r.request.ID {
		return
	}
	r.w.oracle.read(r.machine.index, &r.request, &m)
	then := r.then
	r.then = nil
	then(&m)
}

// auditReplica reads everything that a replica retains.
func (w *World) auditReplica(m *machine) {
	r, position, asked := &reader{w: w, machine: m}, uint64(0), w.now-healLimit
	var next func(*wire.Records)
	next = func(records *wire.Records) {
		if records.Result == wire.Truncated {
			position = 0
		}
		if records.Result == wire.OK && records.Through > position {
			position, asked = records.Through, w.now
			r.read("", position, next)
		}
	}
	w.await(healLimit, func() string {
		if position >= w.oracle.lastRecord() {
			return ""
		}
		if w.now-asked > 200*ms && !r.waiting() {
			asked = w.now
			r.read("", position, next)
		}
		return fmt.Sprintf("replica %d can be read only through %d", m.index, position)
	})
}
