package sim

import (
	"fmt"

	"corvale.example/harrowgate/internal/proto/cursor"
	"corvale.example/harrowgate/internal/proto/wire"
)

// A prober reads everything from one replica after another, with no edge between.
type prober struct {
	w       *World
	at      cursor.Reader
	readers []*reader
}

func newProber(w *World) *prober {
	p := &prober{w: w}
	for _, m := range w.machines {
		p.readers = append(p.readers, &reader{w: w, machine: m})
	}
	w.self.every(pick(w.rand, 50*ms, 150*ms, 500*ms), p.read)
	return p
}

func (p *prober) read() {
	at := p.at
	from := pick(p.w.rand, p.readers...)
	if from.waiting() && (p.w.healed || p.w.chance(0.7)) {
		return
	}
	from.read(pick(p.w.rand, "", "a/"), at, func(r *wire.Delivery) {
		switch {
		case at != p.at:
		case r.Result == wire.OK:
			if p.at.Take(r); r.Through > at.After && r.Through < r.Head {
				p.read()
			}
		case r.Result == wire.Truncated:
			p.at = cursor.Reader{}
		}
	})
}

func (p *prober) lacking() string {
	for _, r := range p.readers {
		if r.waiting() && !r.calm {
			return fmt.Sprintf("replica %d has not answered a read", r.machine.index)
		}
	}
	return ""
}

// A reader reads one replica, and shows the oracle every answer.
type reader struct {
	w       *World
	machine *machine
	link    *link
	request wire.Fetch
	then    func(*wire.Delivery) // nil once answered
	calm    bool                 // the request was made after the faults ended
}

// waiting reports whether the replica owes an answer.
func (r *reader) waiting() bool { return r.then != nil && r.link != nil && !r.link.broken }

// read asks, and forgets any earlier question.
func (r *reader) read(prefix string, at cursor.Reader, then func(*wire.Delivery)) {
	r.request = wire.Fetch{
		ID: r.request.ID + 1, Prefix: []byte(prefix), Made: wire.MadeWhenever, Resumed: true,
		Limit: pick[uint32](r.w.rand, 0, 0, 1, 7), MaxBytes: pick[uint32](r.w.rand, 0, 0, 600),
		Wait: pick[uint32](r.w.rand, 0, 0, 30, 400),
	}
	at.Ask(&r.request)
	r.calm = r.w.healed
	if r.waiting() {
		r.link.sever() // or the replica would go on with the last read
	}
	if r.link == nil || r.link.broken {
		r.link = r.machine.accept(r.w.self, r.receive, func() {})
	}
	r.then = then
	if r.link != nil {
		r.link.send(r.request.Append(nil))
	}
}

func (r *reader) receive(f wire.Frame) {
	var m wire.Delivery
	if f.Type() != wire.TypeDelivery || m.Decode(f.Body()) != nil || m.ID != r.request.ID {
		return
	}
	r.w.oracle.read(r.machine.index, &r.request, &m, m.Released)
	then := r.then
	r.then = nil
	then(&m)
}

// auditReplica reads everything that a replica retains.
func (w *World) auditReplica(m *machine) {
	r, at, asked := &reader{w: w, machine: m}, cursor.Reader{}, w.now-healLimit
	var next func(*wire.Delivery)
	next = func(records *wire.Delivery) {
		if records.Result == wire.Truncated {
			at = cursor.Reader{}
		}
		if records.Result == wire.OK && records.Through > at.After {
			at.Take(records)
			asked = w.now
			r.read("", at, next)
		}
	}
	w.await(healLimit, func() string {
		if at.After >= w.oracle.lastRecord() {
			return ""
		}
		if w.now-asked > 200*ms && !r.waiting() {
			asked = w.now
			r.read("", at, next)
		}
		return fmt.Sprintf("replica %d can be read only through %d", m.index, at.After)
	})
}
