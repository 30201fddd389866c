package datagrams

import (
	"cmp"
	"fmt"
	"time"

	"corvale.example/harrowgate/internal/edge"
	"corvale.example/harrowgate/internal/edge/reads"
	"corvale.example/harrowgate/internal/proto/seal"
	"corvale.example/harrowgate/internal/proto/wire"
)

// A gateway may listen for its commands, collect them and confirm them by datagram. Commands are in
// the first group, so that group's Desk checks these requests, whichever group the gateway writes to.

var readerTerms = &edge.Terms{Guest: true, Pipelined: true, GatewayConns: terms.GatewayConns}

func (a *Arrival) reads() bool {
	t := a.sealed.Frame.Type()
	return a.registers() || t == wire.TypeHave || t == wire.TypeCollect || t == wire.TypePosition
}

func (a *Arrival) registers() bool {
	t := a.sealed.Frame.Type()
	return t == wire.TypeListen || t == wire.TypeAwait
}

// parse is edge.Request.Parse for the frames that a datagram may carry.
func (a *Arrival) parse() error {
	frame := a.sealed.Frame
	switch frame.Type() {
	case wire.TypeListen:
		if err := a.listen.Listen.Decode(frame.Body()); err != nil {
			return err
		}
		return a.request.SetFetch(&a.identity, &wire.Fetch{Prefix: a.listen.Prefix}) // it needs the same rights
	case wire.TypeAwait:
		if err := a.listen.Decode(frame.Body()); err != nil {
			return err
		}
		fetch := wire.Fetch{Prefix: a.listen.Prefix}
		fetch.SetPlace(a.listen.Place())
		return a.request.SetFetch(&a.identity, &fetch)
	case wire.TypeHave:
		var m wire.Have
		err := m.Decode(frame.Body())
		a.listen.ID, a.listen.After = m.ID, m.After
		return err // it concerns only its sender's own registration, so it makes no request
	case wire.TypeCollect:
		var m wire.Collect
		if err := m.Decode(frame.Body()); err != nil {
			return err
		}
		a.after = m.After
		return a.request.SetFetch(&a.identity, &m.Fetch)
	case wire.TypePosition:
		var m wire.Position
		if m.Decode(frame.Body()) == nil && m.Op != wire.PositionOpen && m.Op != wire.PositionAdvance {
			return fmt.Errorf("%w: a datagram can only open or advance a position", wire.ErrMalformed)
		}
		a.listen.Prefix, a.listen.After = m.Prefix, m.Commit*wire.Commit(wire.Flag(m.Op == wire.PositionAdvance, 1))
	case wire.TypeFetch, wire.TypeContinue, wire.TypeChoose:
		return fmt.Errorf("%w: a datagram cannot carry frame type %d", wire.ErrMalformed, frame.Type())
	}
	return a.request.Parse(&a.identity, frame)
}

// LookUp prepares the answer to a write to say whether commands wait. It may follow Open, and needs no lock either.
// It also excuses a Collect from the RollCall if commands may wait, so that those need not wait for a handshake.
func (a *Arrival) LookUp(board *reads.Board) {
	switch {
	case a.unopened != nil || len(a.identity.Follow) == 0:
	case !a.reads():
		a.newest = board.Newest(a.identity.Follow, a.identity.Topics)
	case a.called && a.sealed.Frame.Type() == wire.TypeCollect:
		newest := board.Newest(a.identity.Follow, a.identity.Topics)
		a.called = newest != 0 && newest <= a.after
	}
}

// A Read is a Listen, an Await, a Have or a Collect that a Desk has permitted, or the news of an advance.
type Read struct {
	way          way
	kind         wire.Type
	collect      *reads.Request
	term         seal.Term
	registration reads.Registration
	isCopy       bool // of a Listen that has been taken
}

func (d *Desk) permit(a *Arrival, k *asker, request *reads.Request) {
	r := &Read{way: way{route: k.route, back: k.back, credit: k.credit, mark: d.guard.Mark()}, kind: a.sealed.Frame.Type(), term: a.term}
	if m := &a.listen; a.registers() {
		prefix := string(m.Prefix)
		r.registration = reads.Registration{
			Reader: request.Reader, ID: m.ID, Sent: a.sealed.Time, After: m.After, Lasts: time.Duration(m.Seconds) * time.Second,
			Prefix: prefix, Stem: reads.StemOf(prefix, a.identity.Topics), Reliable: k.route.Line != nil, Quiet: m.Quiet, Standby: m.Standby,
			OneGroup: request.OneGroup, Lead: reads.Lead{Place: request.Place(), Revocations: request.Revocations},
		}
	} else {
		r.collect, request.Once = request, true
	}
	d.reads = append(d.reads, r)
}

// passHave passes one on.
func (d *Desk) passHave(a *Arrival) {
	d.reads = append(d.reads, &Read{kind: wire.TypeHave, registration: reads.Registration{Reader: wire.ReaderOf(a.key), ID: a.listen.ID, After: a.listen.After}})
}

// noteAdvance passes on how far a gateway has read, if it may have been woken by UDP.
func (d *Desk) noteAdvance(a *Arrival, k *asker) {
	if m := &a.listen; a.sealed.Frame.Type() == wire.TypePosition && m.After != 0 && k.route.Line == nil {
		read := reads.Registration{Reader: wire.ReaderOf(a.key), Prefix: string(m.Prefix), After: m.After}
		d.reads = append(d.reads, &Read{way: way{route: k.route}, kind: wire.TypePosition, registration: read})
	}
}

// noteCopy passes on a further copy of a Listen. It may be the gateway's own, which somebody on the path has outrun.
func (d *Desk) noteCopy(a *Arrival, k *asker) {
	r := &Read{way: way{route: k.route, back: k.back, credit: k.credit, mark: d.guard.Mark()}, isCopy: true}
	r.registration = reads.Registration{Reader: wire.ReaderOf(a.key), ID: a.listen.ID}
	r.way.back.SkipToLast()
	d.reads = append(d.reads, r)
}

// TakeReads returns the reads that Receive has permitted. They are for the Readers of the first group.
func (d *Desk) TakeReads() (list []*Read) {
	list, d.reads = d.reads, nil
	return list
}

// Readers stands before an edge's reads.Core as a Desk does before its edge.Core, and is used under the same lock.
type Readers struct {
	// KeepsDismissals says that the host takes the replies of Parcel.KeptFor, and calls TakeHeld and Release.
	KeepsDismissals bool

	core      *reads.Core
	staged    func()
	honours   func(seal.Term) bool
	parcel    Parcel
	held      Held
	delivered []*reads.Answer
}

// NewReaders returns readers that call staged whenever Take has come to have work. honours is seal.Ring.Honours, by the edge's present keys and time.
func NewReaders(core *reads.Core, staged func(), honours func(seal.Term) bool) *Readers {
	return &Readers{core: core, staged: staged, honours: honours}
}

// Start begins a read.
func (r *Readers) Start(now time.Duration, read *Read) {
	switch m := &read.registration; read.kind {
	case wire.TypeHave:
		r.core.Have(m.Reader, wire.Have{ID: m.ID, After: m.After})
		return
	case wire.TypePosition:
		r.core.Confirms(m.Reader, m.Prefix, m.After, read.repays)
		return
	default:
	}
	c := &caller{readers: r, way: read.way, short: read.kind == wire.TypeAwait || read.registration.Standby, told: read.registration.Quiet}
	switch {
	case read.isCopy:
		// The wake-ups go to whoever brought the first copy, so any other must not rely on them.
		for waker := range r.core.Wakers(read.registration.Reader, read.registration.ID) {
			if first, _ := waker.(*caller); first != nil && first.way.back.Echo == c.way.back.Echo && first.way.route != c.way.route && first.copies < maxCopies {
				first.copies++
				c.Tell(wire.News{Result: wire.RetryLater})
			}
		}
	case read.collect == nil:
		c.way.back.Shrink()
		m := &read.registration
		if read.kind == wire.TypeAwait {
			m.Lead.Bringer = bringer{c, read.term}
		}
		if r.core.Listen(now, m, c); r.KeepsDismissals && !m.Reliable && m.Lasts > 0 {
			r.stageDismissal(c, read)
		}
	default:
		r.core.Ask(now, reads.NewClient(c), read.collect)
	}
}

// repays reports whether an advance has come from a listener's address. It then pays for the wake-up that it has answered.
func (r *Read) repays(waker reads.Waker) bool {
	c, _ := waker.(*caller)
	if c == nil || c.way.route != r.way.route {
		return false
	}
	c.way.credit += newsSize
	return true
}

// stageDismissal makes the reply that ends a registration by UDP, if the core has kept that: see Parcel.KeptFor.
func (r *Readers) stageDismissal(c *caller, read *Read) {
	m, w, kept, rivalled := &read.registration, read.way, false, false
	for waker := range r.core.Wakers(m.Reader, m.ID) {
		kept, rivalled = kept || waker == reads.Waker(c), rivalled || waker != reads.Waker(c)
	}
	if w.back.SkipToLast(); kept && r.parcel.stage(&w, &wire.News{Result: wire.RetryLater}, Claim{}) {
		last := &r.parcel.replies[r.parcel.Len()-1]
		last.keptFor, last.rivalled = min(m.Lasts, wire.MaxListen), rivalled
		r.staged()
	}
}

// Take is as for a Desk.
func (r *Readers) Take(now time.Duration, p *Parcel) {
	delivered := r.delivered
	r.delivered = nil
	for _, a := range delivered {
		r.core.Taken(now, a)
	}
	r.parcel.moveTo(p)
}

// Held is listeners by UDP that have yet to be told that they are registered. Such a listener stops asking,
// and opens no dismissal but that registration's. So the answer waits until that dismissal is saved.
type Held []*caller

// TakeHeld returns the listeners to Release once the dismissals that Take has given are saved.
func (r *Readers) TakeHeld() (held Held) {
	held, r.held = r.held, nil
	return held
}

// Release stages the answers that still wait.
func (r *Readers) Release(held Held) {
	for _, c := range held {
		c.release()
	}
	r.staged()
}

// A caller is the gateway of one Read.
type caller struct {
	readers *Readers
	way     way
	answer  *Parcel // nil unless it is Held
	copies  uint16  // of its Listen that have been answered
	short   bool    // see wire.News.Short
	told    bool    // it has had its first news, or wants none
}

// maxCopies bounds those, so that whoever has recorded one cannot have the edge seal reply after reply.
const maxCopies = 1024

// A way is all that it takes to reply to a request.
type way struct {
	route  Route
	back   seal.Return
	credit int
	mark   uint16
}

func (c *caller) release() {
	if c.answer != nil {
		c.readers.parcel.addAll(c.answer)
		c.answer = nil
	}
}

// send lets nothing overtake an answer that is held. A listener would take a wake-up for a refusal, and pause before it asks again.
// Nor does that answer go early, since the wake-up may be lost.
func (c *caller) send(m wire.Message) (sent bool) {
	defer c.readers.staged()
	return cmp.Or(c.answer, &c.readers.parcel).stage(&c.way, m, Claim{})
}

// Tell implements reads.Waker.
func (c *caller) Tell(m wire.News) {
	first := !c.told
	m.Short, c.told = c.short, true
	if r := c.readers; first && m.Registered && r.KeepsDismissals && c.way.route.Line == nil {
		c.answer, r.held = new(Parcel), append(r.held, c)
		c.answer.stage(&c.way, &m, Claim{})
		r.staged()
		return
	}
	if !c.send(&m) && m.Seen && !m.Registered {
		c.way.back.SkipToLast() // a gateway that has had that reply needs no other
		c.send(&m)
	}
}

// Deliver implements reads.Sink.
func (c *caller) Deliver(a *reads.Answer) {
	c.readers.delivered = append(c.readers.delivered, a)
	if !c.send(encoded(a.Frame())) {
		c.send(word(wire.TypeTooLarge))
	}
}

// Drop implements reads.Sink. Take gives every answer back without waiting for the gateway.
func (*caller) Drop() {}

// Acked implements reads.Sink.
func (*caller) Acked() uint64 { return 0 }

type encoded wire.Frame

// Append copies no more than it takes to see that a frame does not fit.
func (f encoded) Append(b []byte) []byte { return append(b, f[:min(len(f), seal.MaxDatagram)]...) }
