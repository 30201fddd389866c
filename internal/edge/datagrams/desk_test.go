package datagrams

import (
	"crypto/rand"
	"fmt"
	"runtime"
	"slices"
	"strings"
	"testing"
	"time"

	"corvale.example/harrowgate/internal/edge"
	"corvale.example/harrowgate/internal/lab/standin"
	"corvale.example/harrowgate/internal/proto/seal"
	"corvale.example/harrowgate/internal/proto/wire"
)

const firstSecond = 1_800_000_000

func random(b []byte) { rand.Read(b) }

// A bench is one edge, with a primary that answers when it is told to.
type bench struct {
	t       testing.TB
	now     time.Duration
	ring    *seal.Ring
	core    *edge.Core
	desk    *Desk
	primary *standin.Primary
	cutOff  bool
	speaks  wire.Format // its new gateways
	urgent  bool        // they have priority
}

func newBench(t testing.TB) *bench {
	b := &bench{t: t, ring: new(seal.Ring).Draw(firstSecond, random), core: edge.New(edge.Config{Replicas: 1}), primary: standin.NewPrimary(1 << 16)}
	b.desk, b.primary.Forget = NewDesk(b.core, random, func() {}), true
	b.pass(edge.TickInterval)
	return b
}

func (b *bench) unix() uint32 { return firstSecond + uint32(b.now/time.Second) }

func (b *bench) must(err error) {
	if b.t.Helper(); err != nil {
		b.t.Fatal(err)
	}
}

func (b *bench) pass(d time.Duration) {
	for end := b.now + d; b.now < end; {
		b.now += edge.TickInterval
		if state := b.primary.State(1); !b.cutOff {
			b.must(b.core.Uplink.Frame(b.now, 0, state.Append(nil)))
		}
		b.core.Tick(b.now)
		b.desk.Tick(b.now, b.unix())
	}
}

// commit has the primary answer all that the edge has for it.
func (b *bench) commit() {
	for frames := b.core.Uplink.AppendOutbound(b.now, nil, 0); len(frames) > 0; {
		frame, rest, err := wire.Split(frames, wire.MaxFrame)
		b.must(err)
		frames = rest
		if frame.Type() == wire.TypeTurn {
			continue
		}
		var batch wire.Batch
		b.must(batch.Decode(frame.Body()))
		answers, err := b.primary.Answer(nil, &batch)
		b.must(err)
		b.must(b.core.Uplink.Frame(b.now, 0, answers))
	}
}

type gateway struct {
	*bench
	sender *seal.Sender
}

func (b *bench) gateway(name string) gateway {
	var keys seal.Keys
	random(keys[:])
	ticket := b.desk.Ticket(b.ring, b.unix(), &edge.Identity{Name: name, Topics: []string{name}, Speaks: b.speaks, Priority: b.urgent}, firstSecond+seal.Period, &keys)
	pass, err := seal.NewPass(b.unix(), new(wire.Greeting), ticket, &keys, random)
	b.must(err)
	return gateway{b, seal.NewSender(pass, 1, random)}
}

func (g gateway) seal(m wire.Message) []byte {
	return g.sender.Seal(nil, seal.Clock{Now: g.now, Unix: g.unix()}, 0, m.Append(nil))
}

func (b *bench) arrive(datagram []byte) {
	var a Arrival
	a.Open(b.ring, b.unix(), Route{}, slices.Clone(datagram))
	b.desk.Receive(b.now, b.unix(), &a)
}

func (b *bench) replies() (datagrams [][]byte) {
	var p Parcel
	b.desk.Take(&p)
	for i := range p.Len() {
		datagram, _ := p.Append(nil, i, b.unix(), random)
		datagrams = append(datagrams, datagram)
	}
	return datagrams
}

// expect requires these replies since the last call.
func (g gateway) expect(what, want string) {
	g.t.Helper()
	var got []string
	for _, datagram := range g.replies() {
		r := g.sender.Open(seal.Clock{Now: g.now, Unix: g.unix()}, datagram)
		name := map[seal.Kind]string{seal.Ignored: "ignored", seal.Again: "again", seal.Hint: "hint"}[r.Kind]
		if r.Kind == seal.Answered {
			name = map[wire.Type]string{wire.TypeAnswer: "answer", wire.TypeHeld: "held", wire.TypeCutOff: "cut off", wire.TypePong: "pong", wire.TypeError: "error"}[r.Frame.Type()]
		}
		got = append(got, name)
	}
	if strings.Join(got, " ") != want {
		g.t.Errorf("%s: got %q, want %q", what, got, want)
	}
}

func write(topic string, request wire.RequestNum) *wire.Submit {
	w := wire.Write{Topic: []byte(topic), Payload: []byte("42.5 kWh")}
	w.Checksum = wire.Checksum(w.Topic, w.Payload)
	return &wire.Submit{Nonce: wire.Nonce{1}, Since: 1, Window: 1, First: request, Writes: []wire.Write{w}}
}

func TestReplayIsNeitherLoggedNorCharged(t *testing.T) {
	g := newBench(t).gateway("meter")
	request := g.seal(write("meter", 1))
	g.arrive(request)
	g.commit()
	g.expect("the request", "answer")
	for range 20_000 { // many times the credential's allowance
		g.arrive(request)
	}
	g.commit()
	g.expect("its copies", "")
	g.arrive(g.seal(write("meter", 2)))
	g.commit()
	if s := g.core.Stats(g.now); g.primary.Logged != 2 || s.Applied != 2 || s.Throttled != 0 {
		t.Errorf("%d commands were logged; %+v", g.primary.Logged, s)
	}
}

func TestReplayOfABadFrameIsChargedOnce(t *testing.T) {
	g := newBench(t).gateway("meter")
	bad := write("meter", 1)
	bad.Writes[0].Checksum++
	request := g.seal(bad)
	for range 100 {
		g.arrive(request)
	}
	g.expect("the bad frame and its copies", "error")
	g.arrive(g.seal(write("meter", 1)))
	g.commit()
	if s := g.core.Stats(g.now); s.BadFrames != 1 || s.Applied != 1 {
		t.Errorf("%+v", s)
	}
}

func TestNoWasteFillsTheGuard(t *testing.T) {
	const sent = 50_000
	for _, cutOff := range []bool{false, true} {
		g := newBench(t).gateway("meter")
		m := write("meter", 1)
		if g.cutOff = cutOff; !cutOff {
			m.Writes[0].Checksum++
		}
		g.pass(2 * time.Second)
		for range sent {
			g.arrive(g.seal(m))
			g.replies()
		}
		if g.desk.guard.Len() > sent/4 || len(g.core.Throttled(g.now)) != 1 {
			t.Errorf("cut off %v: %d ids are remembered", cutOff, g.desk.guard.Len())
		}
	}
}

func TestOneHeldServesAWholeWindow(t *testing.T) {
	g := newBench(t).gateway("meter")
	for _, what := range []string{"the window", "its repeat"} {
		for request := range wire.RequestNum(3) {
			g.arrive(g.seal(write("meter", request+1)))
		}
		g.pass(2 * heldAfter)
		g.expect(what, "held")
	}
}

func TestRepliesThatAGatewayCanDoWithoutAreMarked(t *testing.T) {
	g := newBench(t).gateway("meter")
	g.primary.Forget = false
	claims := func() (all []Claim) {
		var p Parcel
		g.commit()
		g.desk.Take(&p)
		for i := range p.Len() {
			all = append(all, p.Claim(i))
		}
		return all
	}
	g.arrive(g.seal(write("meter", 1)))
	g.pass(2 * heldAfter)
	first := claims()
	if len(first) != 2 || !first[0].Repeats || first[0].Age != 0 || first[1].Repeats || first[1].Cohort == 0 {
		t.Fatalf("held and the first answer have %+v", first)
	}
	g.pass(time.Second)
	g.arrive(g.seal(write("meter", 1)))
	if again := claims(); len(again) != 1 || !again[0].Repeats || (again[0].Age-time.Second).Abs() > 2*commitStep || again[0].Cohort != first[1].Cohort {
		t.Errorf("the answer to a repeat has %+v", again)
	}
}

// A gateway waits for only its latest 64 datagrams.
func TestAWindowThatWasRepeatedOftenIsAnswered(t *testing.T) {
	g := newBench(t).gateway("meter")
	for range 5 {
		for request := range wire.RequestNum(wire.MaxWindow) {
			m := write("meter", request+1)
			m.Window = wire.MaxWindow
			g.arrive(g.seal(m))
		}
		g.pass(time.Second)
		g.expect("while the primary is slow", "held")
	}
	g.commit()
	g.expect("at last", strings.TrimSpace(strings.Repeat("answer ", wire.MaxWindow)))
}

func TestHeldLeavesCreditForTheLargestAnswer(t *testing.T) {
	for _, m := range []*wire.Submit{{Session: 5}, {Nonce: wire.Nonce{1}, Since: 1, Window: 1}} {
		g := newBench(t).gateway("g")
		g.arrive(g.seal(m))
		k := g.desk.young[0]
		g.pass(2 * heldAfter)
		g.replies()
		k.Answer(&wire.Answer{Nonce: m.Nonce, HasLastTag: m.Session == 0, Known: true, Replies: make([]wire.Reply, wire.MaxWindow)})
		g.expect("after a slow commit", "answer")
	}
}

func TestWithheldRequestGetsOnlyTheTime(t *testing.T) {
	g := newBench(t).gateway("valve")
	withheld := g.seal(write("valve", 1))
	g.pass((seal.Window + 2) * time.Second)
	g.arrive(withheld)
	g.commit()
	if replies := g.replies(); g.primary.Logged != 0 || len(replies) != 1 || len(replies[0]) != seal.ReplyOverhead {
		t.Errorf("%d commands were logged, and the replies are %x", g.primary.Logged, replies)
	}
}

func TestEdgeSaysHeldOnlyWhileItIsInTouch(t *testing.T) {
	g := newBench(t).gateway("meter")
	g.arrive(g.seal(write("meter", 1)))
	g.pass(heldAfter / 2)
	g.expect("at first", "")
	g.pass(time.Second)
	g.expect("while the primary is slow", "held")
	g.arrive(g.seal(write("meter", 1)))
	g.expect("a repeat", "held")
	g.cutOff = true
	g.pass(time.Second)
	g.arrive(g.seal(write("meter", 1)))
	g.pass(time.Second)
	g.expect("cut off from the replicas", "cut off")
	g.cutOff = false
	g.pass(edge.TickInterval)
	g.commit()
	if g.expect("at last", "answer"); g.primary.Logged != 1 {
		t.Errorf("the primary was sent %d copies", g.primary.Logged)
	}
}

func TestStrangersGetSilenceOrASmallHint(t *testing.T) {
	g := newBench(t).gateway("meter")
	damaged := g.seal(new(wire.Ping))
	damaged[len(damaged)-1]++
	for _, datagram := range [][]byte{nil, {0xd1}, make([]byte, 2000), damaged} {
		g.arrive(datagram)
	}
	g.expect("nonsense", "")
	g.ring = new(seal.Ring)
	g.arrive(g.seal(new(wire.Ping)))
	if g.expect("at an edge that has no keys yet", ""); g.desk.Forged != 4 {
		t.Errorf("%d datagrams count as forged, want 4", g.desk.Forged)
	}
	g.ring = g.ring.Draw(g.unix(), random)
	g.arrive(g.seal(new(wire.Ping)))
	g.expect("at one that has others", "hint")
	if s := g.core.Stats(g.now); s.Connections != 0 {
		t.Errorf("the core heard of them: %+v", s)
	}
}

func TestRepliesNeverExceedThreeTimesTheRequest(t *testing.T) {
	g := newBench(t).gateway("m")
	request := g.seal(new(wire.Ping))
	var a Arrival
	a.Open(g.ring, g.unix(), Route{}, request)
	k := &asker{desk: g.desk, back: a.sealed.Return, credit: amplification * len(request)}
	k.Answer(&wire.Error{Text: strings.Repeat("x", 3*len(request))})
	for range 100 {
		k.Answer(new(wire.Pong))
	}
	if sent := len(slices.Concat(g.replies()...)); sent == 0 || sent > 3*len(request) {
		t.Errorf("%d bytes for a request of %d", sent, len(request))
	}
}

func TestBabblerIsThrottledAndFillsNoMemory(t *testing.T) {
	g := newBench(t).gateway("babbler")
	const sent = 20_000
	for range sent {
		g.arrive(g.seal(write("babbler", 1)))
		g.commit()
	}
	if g.primary.Logged > sent/10 || g.desk.guard.Len() > sent/10 || len(g.core.Throttled(g.now)) != 1 {
		t.Errorf("%d commands were logged, and %d ids are remembered", g.primary.Logged, g.desk.guard.Len())
	}
}

// Each gateway writes every 2 s, for longer than ids are remembered.
func TestMemoryForEachGateway(t *testing.T) {
	const gateways, limit = 4000, 2 << 10
	b := newBench(t)
	fleet := make([]gateway, gateways)
	for i := range fleet {
		fleet[i] = b.gateway(fmt.Sprintf("meters/%09d", i))
	}
	for request := range wire.RequestNum(seal.Window/2 + 2) {
		for i, g := range fleet {
			if b.arrive(g.seal(write(fmt.Sprintf("meters/%09d", i), request+1))); i%20 == 19 {
				b.commit()
				b.replies()
				b.pass(edge.TickInterval)
			}
		}
	}
	if applied := b.core.Stats(b.now).Applied; applied != gateways*(seal.Window/2+2) {
		t.Fatalf("%d writes were applied", applied)
	}
	heap := func() int {
		var m runtime.MemStats
		runtime.GC()
		runtime.ReadMemStats(&m)
		return int(m.HeapAlloc)
	}
	with := heap()
	b.core, b.desk = nil, nil
	each := (with - heap()) / gateways
	if t.Logf("%d bytes a gateway", each); each > limit || each < 100 {
		t.Errorf("the edge has %d bytes for each gateway", each)
	}
	runtime.KeepAlive(fleet)
}

func TestCopiesOfARequestThatWasTurnedAwayDrawOneReply(t *testing.T) {
	g := newBench(t).gateway("meter")
	stale := g.seal(write("meter", 1))
	g.pass((seal.Window + 2) * time.Second)
	revoked := g.seal(write("meter", 1))
	g.must(g.core.Uplink.Frame(g.now, 0, (&wire.Revoked{List: []wire.Revocation{{Key: wire.KeyOf("meter"), IssuedBefore: 1}}}).Append(nil)))
	for name, request := range map[string][]byte{"stale": stale, "revoked": revoked} {
		for range 1000 {
			g.arrive(request)
		}
		if replies := len(g.replies()); replies != 1 {
			t.Errorf("1,000 copies of a %s request drew %d replies", name, replies)
		}
	}
}
