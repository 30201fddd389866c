package sim

import (
	"encoding/binary"
	"net/netip"
	"slices"
	"time"

	"corvale.example/harrowgate/internal/edge"
	"corvale.example/harrowgate/internal/edge/datagrams"
	"corvale.example/harrowgate/internal/gateway"
	"corvale.example/harrowgate/internal/proto/seal"
	"corvale.example/harrowgate/internal/proto/wire"
)

// A run begins shortly before the ticket keys' period turns.
const firstSecond = 20_000*seal.Period - 2

// air is the world's datagrams: the keys that the replicas hand out, and an
// eavesdropper who sends what it has heard again, later and to any edge.
type air struct {
	ring     *seal.Ring
	blocked  bool
	calm     bool       // no trouble is made
	requests []*request // some of those sent
	replies  []func()   // each delivers one again
}

// A request is a datagram that a device sent, and what has become of it.
type request struct {
	from     *device
	bytes    []byte
	tap      *seal.Tap
	stamp    uint32
	mark     uint16     // of the one edge that it is for, or 0
	takenBy  []*process // the runs of edges whose core accepted it
	returned int        // bytes of replies
	earned   int        // bytes that have reached edges
}

func (w *World) fill(b []byte) {
	for i := range b {
		b[i] = byte(w.rand.Uint32())
	}
}

// unix is the cluster's time. It may run fast, so that datagrams go stale within a run.
func (w *World) unix() uint32 {
	return firstSecond + uint32(w.now*time.Duration(w.plan.ClockRate)/time.Second)
}

// startAir plays the replicas' part, and makes trouble.
func (w *World) startAir() {
	a := &w.air
	a.ring = (&seal.Ring{Cluster: clusterID})
	if w.plan.ClockRate == 0 {
		return
	}
	w.self.every(50*ms, func() {
		a.blocked = a.blocked && !w.healed
		switch {
		case w.healed, a.calm:
		case w.chance(0.004):
			w.count("datagram: keys replaced", 1)
			a.ring = a.ring.InEpoch(a.ring.Epoch + 1)
		case w.chance(0.01):
			a.blocked = !a.blocked
		case len(a.requests) > 0 && len(a.replies) > 0:
			pick(w.rand, w.edges...).carry(pick(w.rand, a.requests...))
			pick(w.rand, a.replies...)()
		}
		a.ring = a.ring.Draw(w.unix(), w.fill)
	})
}

// overhear keeps a bounded sample.
func overhear[T any](w *World, kept *[]T, item T) {
	if len(*kept) < 32 {
		*kept = append(*kept, item)
	} else if w.chance(0.3) {
		(*kept)[w.rand.IntN(len(*kept))] = item
	}
}

// A desk is one run of an edge's datagram side.
type desk struct {
	*datagrams.Desk
	byGroup []*datagrams.Desk // that one, and then those of the groups that splits have made
	ring    *seal.Ring
	byEcho  map[uint64]*request
	// Made at a valve's first datagram.
	readers  *datagrams.Readers
	toValves map[uint64]func(reply []byte) // by echo
}

// mark is what the desk tells a gateway, even when it has no ticket to give.
func (d *desk) mark() uint16 { return d.Ticket(new(seal.Ring), 0, new(edge.Identity), 0, nil).Edge }

func (e *edgeHost) openDesk() {
	w := e.w
	if w.plan.ClockRate == 0 {
		return
	}
	first := datagrams.NewDesk(e.core, w.fill, func() {})
	e.desk = desk{first, []*datagrams.Desk{first}, &seal.Ring{Cluster: clusterID}, map[uint64]*request{}, nil, nil}
	e.proc.every(25*ms, func() {
		if w.chance(0.5) {
			e.desk.ring = e.desk.ring.InEpoch(w.air.ring.Epoch).Merge(w.unix(), w.air.ring)
		}
		for _, d := range e.desk.byGroup {
			d.Tick(e.proc.Now(), w.unix())
		}
		e.flush()
	})
}

// giveTicket answers a connection's request for one.
func (c *connection) giveTicket() {
	d := &c.edge.desk
	if c.keys == (seal.Keys{}) {
		c.w.fill(c.keys[:])
	}
	c.Answer(d.Ticket(d.ring, c.w.unix(), &c.identity, firstSecond+seal.Period, &c.keys))
}

// accepted counts the requests that the core has taken towards the log.
func (e *edgeHost) accepted() (count uint64) {
	for _, member := range e.family.hosts {
		s := member.core.Stats(e.proc.Now())
		count += s.Requests - s.RetriesDropped - s.Throttled - s.Overloaded - s.PutOff
	}
	return count
}

// carry brings a request to an edge, and checks the rules against replay.
func (e *edgeHost) carry(r *request) {
	w, run := e.w, e.proc
	if w.air.blocked {
		return
	}
	w.transmit(&w.plan.Clients, run, func() {
		var a datagrams.Arrival
		a.Open(e.desk.ring, w.unix(), datagrams.Route{Gateway: netip.AddrPortFrom(netip.Addr{}, uint16(r.from.id))}, slices.Clone(r.bytes))
		id := r.bytes[3+binary.LittleEndian.Uint16(r.bytes[1:]):]
		e.desk.byEcho[binary.LittleEndian.Uint64(id)], r.earned = r, r.earned+len(r.bytes)
		before := e.accepted()
		e.desk.byGroup[a.Group(e.family.Map)].Receive(run.Now(), w.unix(), &a)
		if e.accepted() > before {
			switch {
			case slices.Contains(r.takenBy, run):
				w.failf("an edge took a datagram of %s twice", r.from.cred.name)
			case r.mark != 0 && r.mark != e.desk.mark():
				w.failf("an edge took a datagram that %s had marked for another", r.from.cred.name)
			case w.unix() > r.stamp+seal.Window:
				w.failf("an edge took a datagram of %s that was %d s old", r.from.cred.name, w.unix()-r.stamp)
			}
			r.takenBy = append(r.takenBy, run)
			w.count("datagram: taken", 1)
		}
		e.flush()
	})
}

// sendReplies sends what the desk has staged.
func (e *edgeHost) sendReplies() {
	for _, d := range e.desk.byGroup {
		var p datagrams.Parcel
		d.Take(&p)
		e.send(&p)
	}
}

func (e *edgeHost) send(p *datagrams.Parcel) {
	w := e.w
	for i := range p.Len() {
		reply, route := p.Append(nil, i, w.unix(), w.fill)
		if toValve := e.desk.toValves[seal.EchoOf(reply)]; toValve != nil {
			toValve(reply)
			continue
		}
		r := e.desk.byEcho[binary.LittleEndian.Uint64(reply[1:])]
		d := w.devices[route.Gateway.Port()]
		r.returned += len(reply)
		if d != r.from || r.returned > 3*r.earned {
			w.failf("an edge sent device %d %d bytes for %d from device %d", d.id, r.returned, r.earned, r.from.id)
		}
		if f := r.tap.Frame(reply); f != nil {
			w.oracle.answered(d.cred.name, f)
		}
		taken := false
		deliver := func() {
			if w.air.blocked {
				return
			}
			w.transmit(&w.plan.Clients, d.proc, func() {
				if d.sealed.Receive(d.clock(), slices.Clone(reply)) != nil {
					if taken {
						w.failf("device %d believed a reply twice", d.id)
					}
					taken = true
				}
				d.drive()
			})
		}
		deliver()
		overhear(w, &w.air.replies, deliver)
	}
}

func (e *edgeHost) tallyDesk() {
	if e.desk.Desk == nil {
		return
	}
	c := e.desk.Counts
	e.w.count("datagram: stale", c.Stale)
	e.w.count("datagram: duplicate", c.Duplicates)
	e.w.count("datagram: dead ticket", c.DeadTickets)
	e.w.count("datagram: pieces assembled", c.Assembled)
	e.w.count("datagram: pieces dropped", c.Unfinished)
	e.w.count("datagram: held", c.Held)
}

// A radio is a device's datagram side.
type radio struct {
	sealed gateway.Sealed
	ticket []byte // saved
	drift  uint32 // of its wall clock, since it booted
}

func (d *device) clock() seal.Clock { return seal.Clock{Now: d.now(), Unix: d.w.unix() + d.drift} }

func (d *device) bootRadio(issued uint64) {
	d.sealed = gateway.Sealed{Core: d.core, Random: d.w.fill, Issued: issued}
	if d.w.plan.ClockRate > 0 {
		d.drift = uint32(pick(d.w.rand, 0, 0, 0, 3600, -seal.Period))
		d.sealed.Restore(d.clock(), d.ticket)
	}
}

func (d *device) sendDatagram(to int, f wire.Frame) {
	w, sender := d.w, d.sealed.Sender()
	r := &request{from: d, bytes: sender.Seal(nil, d.clock(), to, f), tap: seal.NewTap(&sender.Pass().Keys)}
	var inside seal.Request
	if len(r.bytes) > seal.MaxDatagram {
		w.failf("device %d sent a datagram of %d bytes", d.id, len(r.bytes))
	}
	r.stamp = sender.Time(d.clock())
	if w.air.ring.Open(w.unix(), slices.Clone(r.bytes), &inside) == nil {
		r.mark = inside.Edge
	}
	w.edges[to].carry(r)
	overhear(w, &w.air.requests, r)
}
