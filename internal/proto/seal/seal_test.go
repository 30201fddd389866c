package seal

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"corvale.example/harrowgate/internal/proto/wire"
)

const noon = 20_000*Period + Period/2

var (
	ping   = (&wire.Ping{Token: 7}).Append(nil)
	pong   = (&wire.Pong{Token: 7, Commit: 9}).Append(nil)
	holder = Holder{Name: "meter-7", Topics: []string{"meters/7/", "alarms/"}, Priority: true, Issued: 12345, Expires: noon + 365*Period}
)

func seeded(seed byte) Random {
	source := rand.NewChaCha8([32]byte{seed})
	return func(b []byte) { _, _ = source.Read(b) }
}

// A pair is a gateway with a ticket, and an edge.
type pair struct {
	random Random
	ring   *Ring
	guard  *Guard
	sender *Sender
	clock  Clock // the gateway's
}

func newPair(t testing.TB) *pair {
	p := &pair{random: seeded(1), clock: Clock{Unix: noon}}
	p.ring, p.guard = (&Ring{Cluster: [16]byte{1}}).Draw(noon, p.random), NewGuard(p.random)
	var keys Keys
	p.random(keys[:])
	ticket, end := p.ring.Issue(noon, &holder, &keys, p.random)
	pass, err := NewPass(noon, &wire.Greeting{}, &wire.Ticket{Time: noon, End: end, Sealed: ticket}, &keys, p.random)
	if err != nil {
		t.Fatal(err)
	}
	p.sender = NewSender(pass, 2, p.random)
	return p
}

func (p *pair) request(edge int) []byte { return p.sender.Seal(nil, p.clock, edge, ping) }

func (p *pair) open(t testing.TB, now uint32, datagram []byte) *Request {
	t.Helper()
	r := new(Request)
	if err := p.ring.Open(now, slices.Clone(datagram), r); err != nil {
		t.Fatal(err)
	}
	return r
}

func (p *pair) reply(r *Request, now uint32, frame []byte) []byte {
	next, _ := r.Next()
	return next.AppendReply(nil, now, p.guard.Mark(), frame, p.random)
}

func (p *pair) take(datagram []byte) Kind { return p.sender.Open(p.clock, slices.Clone(datagram)).Kind }

func expect[T comparable](t *testing.T, what string, got, want T) {
	t.Helper()
	if got != want {
		t.Errorf("%s: got %v, want %v", what, got, want)
	}
}

func TestExchange(t *testing.T) {
	p := newPair(t)
	p.clock.Now = time.Second
	request := p.request(1)
	r := p.open(t, noon, request)
	if !reflect.DeepEqual(r.Holder, holder) || !bytes.Equal(r.Frame, ping) {
		t.Errorf("the edge read %+v", r)
	}
	if bytes.Contains(request, []byte(holder.Name)) || bytes.Contains(request, ping) {
		t.Error("the name or the frame is in the clear")
	}
	reply := p.reply(r, noon, pong)
	tap := NewTap(&p.sender.Pass().Keys)
	expect(t, "the tap reads both", bytes.Equal(tap.Frame(request), ping) && bytes.Equal(tap.Frame(reply), pong), true)
	got := p.sender.Open(p.clock, reply)
	if got.Kind != Answered || got.Edge != 1 || got.SentAt != time.Second || !bytes.Equal(got.Frame, pong) {
		t.Errorf("the gateway read %+v", got)
	}
}

func TestClockThatJumpsAheadDoesNotPostdateRequests(t *testing.T) {
	p := newPair(t)
	p.take(p.reply(p.open(t, noon, p.request(0)), noon, pong))
	p.clock = Clock{Now: time.Minute, Unix: noon + 60 + 3*3600}
	r := p.open(t, noon+60, p.request(0))
	expect(t, "at once", NewGuard(seeded(1)).Check(noon+60, &Request{Time: r.Time}), Fresh)
	expect(t, "withheld for three hours", p.guard.Check(p.clock.Unix, r), Stale)
}

func TestLargestFrameFillsADatagram(t *testing.T) {
	p := newPair(t)
	frame := wire.End(append(wire.Begin(nil, wire.TypeSubmit), make([]byte, p.sender.Pass().MaxFrame()-wire.HeaderSize)...), 0)
	datagram := p.sender.Seal(nil, p.clock, 0, frame)
	expect(t, "its size", len(datagram), MaxDatagram)
	p.open(t, noon, datagram)
}

func TestEveryChangedBitAndLengthIsRefused(t *testing.T) {
	p := newPair(t)
	request := p.request(0)
	reply := p.reply(p.open(t, noon, request), noon, pong)
	variants := func(b []byte) (all [][]byte) {
		for bit := range 8 * len(b) {
			changed := slices.Clone(b)
			changed[bit/8] ^= 1 << (bit % 8)
			all = append(all, changed, slices.Clone(b[:bit/8]))
		}
		return append(all, append(slices.Clone(b), 0))
	}
	for _, b := range append(variants(request), reply) {
		if p.ring.Open(noon, slices.Clone(b), new(Request)) == nil {
			t.Fatalf("the edge opened %x", b)
		}
	}
	for _, b := range append(variants(reply), request) {
		if kind := p.take(b); kind != Ignored {
			t.Fatalf("the gateway took %x as kind %d", b, kind)
		}
	}
	expect(t, "the genuine reply, after all those", p.take(reply), Answered)
}

func TestTicketEnds(t *testing.T) {
	p := newPair(t)
	pass := p.sender.Pass()
	expect(t, "its end", pass.End, noon+4*Period+Period/2)
	if life := pass.End - noon; pass.Renew < noon+life/2 || pass.Renew >= pass.End {
		t.Errorf("it is renewed after %d s of %d", pass.Renew-noon, life)
	}
	open := func(ring *Ring, now uint32) error { return ring.Open(now, p.request(0), new(Request)) }
	expect(t, "just before", open(p.ring, pass.End-1), nil)
	expect(t, "at its end", open(p.ring, pass.End), ErrDeadTicket)
	expect(t, "once an edge is revoked", open(p.ring.InEpoch(1).Merge(noon, p.ring).Draw(noon, p.random), noon), ErrDeadTicket)
	expect(t, "in another cluster with the same keys", open((&Ring{Cluster: [16]byte{2}}).Merge(noon, p.ring), noon), ErrForged)

	brief := holder
	brief.Expires = noon + 4
	pass.Ticket, pass.End = p.ring.Issue(noon, &brief, &pass.Keys, p.random)
	expect(t, "the end with a brief certificate", pass.End, brief.Expires)
	expect(t, "before that", open(p.ring, noon+3), nil)
	expect(t, "from then", open(p.ring, noon+4), ErrDeadTicket)
}

func TestLargeRightsGetNoTicket(t *testing.T) {
	p, wide := newPair(t), holder
	wide.Topics = []string{strings.Repeat("a", 255), strings.Repeat("b", 255)}
	if ticket, _ := p.ring.Issue(noon, &wide, new(Keys), p.random); ticket != nil {
		t.Errorf("a ticket of %d bytes", len(ticket))
	}
}

func TestKeysComeEarlyAndAreErased(t *testing.T) {
	random, ring := seeded(2), new(Ring)
	for now := uint32(noon); now < noon+20*Period; now += Period / 4 {
		if now > noon && ring.sealing(now+Period/2) == nil {
			t.Fatalf("at %d there is no key for half a period later", now)
		}
		if ring = ring.Draw(now, random); ring.Len() > keyPeriods+1 || ring.keys[0].end() <= now {
			t.Fatalf("at %d the ring has %d keys, and the oldest ends at %d", now, ring.Len(), ring.keys[0].end())
		}
	}
	expect(t, "keys long after the last draw", ring.Merge(noon+30*Period, ring).Len(), 0)
}

func TestRingsConverge(t *testing.T) {
	over := func(ring *Ring) *Ring {
		decoded, err := DecodeRing(wire.Frame(ring.Append(nil)).Body())
		if err != nil {
			t.Fatal(err)
		}
		return decoded
	}
	up, down := new(Ring), new(Ring)
	for i := range byte(20) { // primaries that have not heard of each other's keys
		up = up.Merge(noon, over(new(Ring).Draw(noon, seeded(i))))
		down = down.Merge(noon, over(new(Ring).Draw(noon, seeded(19-i))))
	}
	expect(t, "the same keys in any order", string(up.Append(nil)), string(down.Append(nil)))
	expect(t, "their number", up.Len(), 2*maxPerPeriod)
	expect(t, "keys from far ahead", new(Ring).Merge(noon, new(Ring).Draw(noon+3*Period, seeded(1))).Len(), 0)
	expect(t, "keys of a later epoch, before it is entered", new(Ring).Merge(noon, new(Ring).InEpoch(1).Draw(noon, seeded(1))).Len(), 0)
}

func TestGuardTakesARequestOnceAndOnlyInTime(t *testing.T) {
	p := newPair(t)
	r := p.open(t, noon, p.request(0))
	expect(t, "too early", p.guard.Check(noon-maxAhead-1, r), Stale)
	expect(t, "in time", p.guard.Check(noon-maxAhead, r), Fresh)
	p.guard.Remember(r)
	for now := uint32(noon - maxAhead); now <= noon+Window; now++ {
		expect(t, "again", p.guard.Check(now, r), Duplicate)
	}
	expect(t, "too late", p.guard.Check(noon+Window+1, r), Stale)
	expect(t, "ids remembered by then", p.guard.Len(), 0)
}

func TestMarkedRequestIsStaleAtAnyOtherEdgeOrRun(t *testing.T) {
	p := newPair(t)
	p.take(p.reply(p.open(t, noon, p.request(0)), noon, pong))
	r := p.open(t, noon, p.request(0))
	expect(t, "at another edge", NewGuard(p.random).Check(noon, r), Stale)
	expect(t, "at its own", p.guard.Check(noon, r), Fresh)
	p.guard.Remember(r)
	p.guard.Tick(noon + 3600)
	expect(t, "after the edge's clock is set back", p.guard.Check(noon, r), Stale)
	expect(t, "a request with no mark, then", p.guard.Check(noon, p.open(t, noon, p.request(1))), Fresh)
}

func TestWrongClockCostsOneExchange(t *testing.T) {
	for _, unix := range []uint32{0, noon - Period, noon + Period, 1<<32 - 1} {
		p := newPair(t)
		p.clock.Unix = unix
		r := p.open(t, noon, p.request(0))
		expect(t, "the first request", p.guard.Check(noon, r), Stale)
		expect(t, "its reply", p.take(p.reply(r, noon, nil)), Again)
		expect(t, "the second", p.guard.Check(noon, p.open(t, noon, p.request(0))), Fresh)
		expect(t, "the ticket's life", p.sender.Until(p.clock, p.sender.Pass().End), 108*time.Hour)
	}
}

func TestGatewayTakesEachReplyOnceAndOnlyWhileItWaits(t *testing.T) {
	p := newPair(t)
	r := p.open(t, noon, p.request(0))
	first, second, third := p.reply(r, noon, pong), p.reply(r, noon, pong), p.reply(r, noon, pong)
	expect(t, "the second reply", p.take(second), Answered)
	expect(t, "the first", p.take(first), Answered)
	expect(t, "the first again", p.take(first), Ignored)
	expect(t, "a hint after a reply", p.take(r.AppendHint(nil)), Ignored)
	expect(t, "at another client with the same pass", NewSender(*p.sender.Pass(), 2, p.random).Open(p.clock, slices.Clone(third)).Kind, Ignored)
	p.clock.Now += waitFor + 1
	expect(t, "a withheld reply", p.take(third), Ignored)

	r = p.open(t, noon, p.request(0))
	expect(t, "a hint for another id", p.take((&Return{Echo: r.Echo + 1}).AppendHint(nil)), Ignored)
	expect(t, "a hint", p.take(r.AppendHint(nil)), Hint)
	expect(t, "the hint again", p.take(r.AppendHint(nil)), Ignored)
	expect(t, "a reply after a forged hint", p.take(p.reply(r, noon, pong)), Answered)
}

func TestPassSurvivesStorage(t *testing.T) {
	pass := newPair(t).sender.Pass()
	pass.Issued, pass.Skew, pass.Lease = 1, 2, 3
	saved := pass.Append(nil)
	if got, err := DecodePass(saved); err != nil || !reflect.DeepEqual(&got, pass) {
		t.Errorf("got %+v, %v", got, err)
	}
	if _, err := DecodePass(saved[:80]); err == nil {
		t.Error("a pass with no ticket was read")
	}
}

// FuzzOpen gives every decoder the bytes as they are, and then has the holder of
// a ticket seal them, to reach what lies behind the tag.
func FuzzOpen(f *testing.F) {
	p := newPair(f)
	request := p.request(0)
	r := p.open(f, noon, request)
	reply := p.reply(r, noon, pong)
	for _, seed := range [][]byte{request, reply, r.AppendHint(nil), ping, p.ring.Append(nil)[wire.HeaderSize:], p.sender.Pass().Append(nil)} {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, b []byte) {
		p := newPair(t)
		p.request(0) // the same as the seed's
		if err := p.ring.Open(noon, slices.Clone(b), new(Request)); err == nil && !bytes.Equal(b, request) {
			t.Fatalf("opened a request that nobody sealed: %x", b)
		}
		if kind := p.take(b); (kind == Answered || kind == Again) && !bytes.Equal(b, reply) {
			t.Fatalf("took a reply that nobody sealed: %x", b)
		}
		NewTap(&p.sender.Pass().Keys).Frame(b)
		if ring, err := DecodeRing(b); err == nil && new(Ring).InEpoch(ring.Epoch).Merge(noon, ring).Len() > maxKeys {
			t.Fatal("too many keys")
		}
		if pass, err := DecodePass(b); err == nil && !bytes.Equal(pass.Append(nil), b) {
			t.Fatalf("the pass %x changed", b)
		}
		var r Request
		switch err := p.ring.Open(noon, p.sender.Seal(nil, p.clock, 0, b), &r); {
		case err == nil && !bytes.Equal(r.Frame, b), errors.Is(err, ErrDeadTicket):
			t.Fatalf("sealed %x and read %x: %v", b, r.Frame, err)
		}
	})
}

func BenchmarkEdge(b *testing.B) {
	p := newPair(b)
	request, in, out := p.request(0), make([]byte, MaxDatagram), make([]byte, 0, MaxDatagram)
	var r Request
	b.ReportAllocs()
	for b.Loop() {
		if err := p.ring.Open(noon, in[:copy(in, request)], &r); err != nil {
			b.Fatal(err)
		}
		next, _ := r.Next()
		next.AppendReply(out, noon, 1, pong, p.random)
	}
}
