package datagrams

import (
	"fmt"
	"net/netip"
	"slices"
	"testing"

	"corvale.example/harrowgate/internal/edge"
	"corvale.example/harrowgate/internal/edge/reads"
	"corvale.example/harrowgate/internal/lab/knownbug"
	"corvale.example/harrowgate/internal/proto/seal"
	"corvale.example/harrowgate/internal/proto/wire"
)

// silentHost is a reads.Host whose replicas never answer.
type silentHost struct{}

func (silentHost) Send(reads.Link, []byte) {}
func (silentHost) Close(reads.Link)        {}
func (silentHost) Barrier()                {}
func (silentHost) HandOver(wire.HandOver)  {}

func (b *bench) newListener() (gateway, *Readers) {
	var keys seal.Keys
	random(keys[:])
	identity := edge.Identity{Name: "meter", Topics: []string{"meters/"}, Follow: []string{"commands/meter/"}, Speaks: wire.Format5}
	pass, err := seal.NewPass(b.unix(), new(wire.Greeting), b.desk.Ticket(b.ring, b.unix(), &identity, firstSecond+seal.Period, &keys), &keys, random)
	b.must(err)
	return gateway{b, seal.NewSender(pass, 1, random)}, NewReaders(reads.New(reads.Config{Replicas: 1}, silentHost{}), func() {}, nil)
}

// A listener that had the answer and lost the wake-up would wait on a registration that a crash can leave unsaved.
func TestAHeldAnswerAndItsWakeUpWaitForTheSave(t *testing.T) {
	registered, wakeUp := wire.News{Result: wire.OK, Registered: true}, wire.News{Result: wire.OK, Newest: 2, Seen: true}
	for _, woken := range []bool{false, true} {
		b := newBench(t)
		g, readers := b.newListener()
		readers.KeepsDismissals = true
		var a Arrival
		a.Open(b.ring, b.unix(), Route{Gateway: netip.MustParseAddrPort("192.0.2.1:1")}, g.seal(&wire.Listen{ID: 1, After: 1, Seconds: 60, Prefix: []byte("commands/meter/")}))
		b.desk.Receive(b.now, b.unix(), &a)
		c := &caller{readers: readers, way: b.desk.TakeReads()[0].way}
		expect := func(when string, want ...wire.News) {
			t.Helper()
			var p Parcel
			readers.Take(b.now, &p)
			got := make([]wire.News, p.Len())
			for n := range got {
				datagram, _ := p.Append(nil, n, b.unix(), random)
				b.must(got[n].Decode(g.sender.Open(seal.Clock{Now: b.now, Unix: b.unix()}, datagram).Frame.Body()))
			}
			if !slices.Equal(got, want) {
				t.Fatalf("%s, the listener is told %+v, not %+v", when, got, want)
			}
		}
		c.Tell(registered)
		expect("before the save")
		held, left := readers.TakeHeld(), []wire.News{registered}
		if woken {
			c.Tell(wakeUp)
			expect("at a wake-up")
			left = append(left, wakeUp)
		}
		readers.Release(held)
		expect("after the save", left...)
	}
}

func TestAWakeUpStillComesAfterAllItsCopiesWereLost(t *testing.T) {
	b := newBench(t)
	g, readers := b.newListener()
	var a Arrival
	a.Open(b.ring, b.unix(), Route{Gateway: netip.MustParseAddrPort("192.0.2.1:1")}, g.seal(&wire.Listen{ID: 1, After: 1, Seconds: 60, Prefix: []byte("commands/meter/")}))
	b.desk.Receive(b.now, b.unix(), &a)
	c := &caller{readers: readers, way: b.desk.TakeReads()[0].way}
	var p Parcel
	for range seal.MaxReplies + 1 {
		c.Tell(wire.News{Result: wire.OK, Newest: 2, Seen: true})
	}
	if readers.Take(b.now, &p); p.Len() != seal.MaxReplies+1 {
		t.Fatalf("it is sent %d", p.Len())
	}
	if last, _ := p.Append(nil, seal.MaxReplies, b.unix(), random); g.sender.Open(seal.Clock{Now: b.now, Unix: b.unix()}, last).Kind != seal.Answered {
		t.Error("the gateway does not take the last")
	}
}

// A listener registers again after its fifth command, so each of four may need a copy beyond the timed ones.
func TestARegistrationPaysForItsTimedCopiesAndFourMore(t *testing.T) {
	b := newBench(t)
	g, readers := b.newListener()
	var a Arrival
	a.Open(b.ring, b.unix(), Route{Gateway: netip.MustParseAddrPort("192.0.2.1:1")}, g.seal(&wire.Listen{ID: 1, After: 1, Seconds: 60, Prefix: []byte("commands/meter/")}))
	b.desk.Receive(b.now, b.unix(), &a)
	c := &caller{readers: readers, way: b.desk.TakeReads()[0].way}
	for range seal.MaxReplies + 4 {
		c.Tell(wire.News{Result: wire.OK, Newest: 2, Seen: true})
	}
	var shown error
	if sent := readers.parcel.Len(); sent < seal.MaxReplies+4 {
		shown = fmt.Errorf("it pays for only %d replies", sent)
	}
	knownbug.Expect(t, shown)
}

func TestAGatewayIsToldThatACopyOfItsListenCameFirst(t *testing.T) {
	b := newBench(t)
	g, readers := b.newListener()
	request := g.seal(&wire.Listen{ID: 1, After: 1, Seconds: 60, Prefix: []byte("commands/meter/")})

	own, other := Route{Gateway: netip.MustParseAddrPort("192.0.2.1:1")}, Route{Gateway: netip.MustParseAddrPort("192.0.2.2:1")}
	for i, from := range []Route{other, other, own} {
		var a Arrival
		a.Open(b.ring, b.unix(), from, slices.Clone(request))
		b.desk.Receive(b.now, b.unix(), &a)
		for _, read := range b.desk.TakeReads() {
			readers.Start(b.now, read)
		}
		var p Parcel
		readers.Take(b.now, &p)
		told := false
		for n := range p.Len() {
			var news wire.News
			datagram, to := p.Append(nil, n, b.unix(), random)
			b.must(news.Decode(g.sender.Open(seal.Clock{Now: b.now, Unix: b.unix()}, datagram).Frame.Body()))
			told = told || to == from && news.Result == wire.RetryLater
		}
		if told != (from == own) {
			t.Errorf("copy %d is told to try elsewhere: %v", i, told)
		}
	}
}

func TestOnlyAnAdvanceFromAListenersAddressAnswersItsWakeUp(t *testing.T) {
	b := newBench(t)
	g, readers := b.newListener()
	own, other := Route{Gateway: netip.MustParseAddrPort("192.0.2.1:1")}, Route{Gateway: netip.MustParseAddrPort("192.0.2.1:2")}
	receive := func(from Route, m wire.Message) []*Read {
		var a Arrival
		a.Open(b.ring, b.unix(), from, g.seal(m))
		b.desk.Receive(b.now, b.unix(), &a)
		return b.desk.TakeReads()
	}
	prefix := []byte("commands/meter/")
	c := &caller{readers: readers, way: receive(own, &wire.Listen{ID: 1, After: 1, Seconds: 60, Prefix: prefix})[0].way}
	if passed := receive(own, &wire.Position{ID: 1, Op: wire.PositionOpen, Commit: 7, Name: []byte("meter"), Prefix: prefix}); len(passed) > 0 {
		t.Errorf("an open is passed on as %+v", passed[0])
	}
	for _, from := range []Route{other, own} {
		credit := c.way.credit
		passed := receive(from, &wire.Position{ID: 2, Op: wire.PositionAdvance, Commit: 7, Name: []byte("meter"), Prefix: prefix})
		if len(passed) != 1 || passed[0].registration.After != 7 || passed[0].registration.Prefix != string(prefix) {
			t.Fatalf("an advance is passed on as %+v", passed)
		}
		if answers := passed[0].repays(c); answers != (from == own) || (c.way.credit > credit) != answers {
			t.Errorf("from %v it answers the wake-up: %t, and pays %d bytes", from.Gateway, answers, c.way.credit-credit)
		}
	}
}
