package consumer

import (
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"corvale.example/harrowgate/internal/gateway/listen"
	"corvale.example/harrowgate/internal/lab/knownbug"
	"corvale.example/harrowgate/internal/proto/seal"
	"corvale.example/harrowgate/internal/proto/wire"
)

const (
	fieldEpoch = 20_000 * seal.Period
	oneWay     = 150 * time.Millisecond
	day        = 24 * time.Hour
	// What a SIM pays for beside the payloads, over IPv6. A handshake has its TCP packets in it.
	tcpHeaders, udpHeaders, tlsRecord, handshakeBytes = 72, 48, 22, 7000
)

// A field is a gateway's consumer behind a network that forgets silent flows, and edges that answer as the protocol says.
type field struct {
	t      *testing.T
	core   *Core
	random *rand.Rand
	ring   *seal.Ring
	now    time.Duration
	due    time.Duration
	events []fieldEvent

	forgetsTCP, forgetsUDP time.Duration
	frozen                 []bool
	streams                [Connections]*flow
	lines                  [listen.Lines]*flow
	udp                    []flow // by edge
	dials                  int
	keys                   seal.Keys

	last    wire.Commit        // every number above 1 is a command
	waiting map[string]*func() // told of the next one
	heard   wire.Commit
	heardAt time.Duration
	bytes   int
	batches int
	replies int // that the edges have sealed

	short      bool                     // the edges know wire.Await
	losesQuiet bool                     // the network loses quiet registrations
	listens    map[string]int           // that have arrived, by edge and ID
	awaitedAt  map[bool][]time.Duration // when Awaits have, by whether they were quiet
}

type fieldEvent struct {
	at time.Duration
	do func()
}

type flow struct {
	edge    int
	used    time.Duration
	forgets *time.Duration
	receive func([]byte)
}

func newField(t *testing.T, way listen.Way, edges int, seed uint64) *field {
	f := &field{t: t, random: rand.New(rand.NewPCG(seed, 1)), now: time.Second, last: 1, forgetsTCP: Never, forgetsUDP: Never, waiting: map[string]*func(){}, listens: map[string]int{}}
	f.awaitedAt = map[bool][]time.Duration{}
	f.frozen, f.udp, f.ring = make([]bool, edges), make([]flow, edges), new(seal.Ring)
	f.core = New(Config{
		Prefix: "commands/gateway-1234567/", KeepAlive: 210 * time.Second, Thrifty: true, Edges: edges, Random: f.random.Uint64, Rejected: errors.New("rejected"),
		Wake: listen.Config{Way: way, Epoch: fieldEpoch, Secret: f.fill},
	})
	f.core.Start()
	return f
}

func (f *field) fill(b []byte) {
	for i := range b {
		b[i] = byte(f.random.Uint32())
	}
}

func (f *field) unix() uint32 { return fieldEpoch + uint32(f.now/time.Second) }

func (f *field) after(d time.Duration, do func()) {
	i := len(f.events)
	for i > 0 && f.events[i-1].at > f.now+d {
		i--
	}
	f.events = slices.Insert(f.events, i, fieldEvent{f.now + d, do})
}

func (f *field) pass(d time.Duration) {
	for end, spins := f.now+d, 0; f.now < end; spins++ {
		f.drive()
		if next := min(f.due, end); len(f.events) > 0 && f.events[0].at <= next {
			e := f.events[0]
			f.now, f.events, spins = e.at, f.events[1:], 0
			e.do()
		} else if next > f.now {
			f.now, spins = next, 0
		} else if spins > 10 {
			f.t.Fatalf("at %v the consumer is always due", f.now)
		}
	}
}

func (f *field) drive() {
	for batch, ok, _ := f.core.Take(f.now); ok; batch, ok, _ = f.core.Take(f.now) {
		if f.batches++; batch.Count > 0 {
			f.heard, f.heardAt = batch.Through, f.now
		}
	}
	var effects [Connections]Effects
	effects, f.due = f.core.Poll(f.now)
	for track, e := range effects {
		if e.HangUp != nil {
			f.streams[track].forgets, f.streams[track] = new(time.Duration), nil // so its edge sends no more
		}
		if e.Dial {
			f.dial(track, &e)
		}
		for _, frame := range e.Frames {
			s := f.streams[track]
			f.up(s, len(frame)+tlsRecord+tcpHeaders, func() { f.serve(s, frame, func(b []byte) { f.down(s, b, tlsRecord+2*tcpHeaders) }) })
		}
		for _, a := range e.Sealed {
			f.act(a)
		}
	}
}

func (f *field) dial(track int, e *Effects) {
	s := &flow{edge: f.dials % len(f.frozen), used: f.now, forgets: &f.forgetsTCP}
	if e.Prefers {
		s.edge = e.Edge
	}
	s.receive = func(frame []byte) {
		if f.streams[track] != s {
			return
		}
		if f.core.Receive(f.now, track, frame); wire.Frame(frame).Type() == wire.TypeTicket {
			f.core.TakeTicket(f.now, frame, &f.keys)
		}
	}
	f.streams[track], f.dials = s, f.dials+1
	f.after(4*oneWay, func() {
		f.up(s, handshakeBytes, func() { f.down(s, (&wire.Greeting{Commit: f.last, Format: wire.Format5}).Append(nil), 0) })
	})
}

func (f *field) act(a listen.Action) {
	if a.Line == listen.UDP {
		s := &f.udp[a.Edge]
		*s = flow{a.Edge, f.now, &f.forgetsUDP, func(d []byte) { f.core.ReceiveDatagram(f.now, listen.UDP, d) }}
		f.up(s, len(a.Send)+udpHeaders, func() { f.open(s, a.Send, udpHeaders) })
		return
	}
	if a.Close || a.Dial {
		f.lines[a.Line], f.bytes = nil, f.bytes+4*tcpHeaders
	}
	if a.Dial {
		s := &flow{edge: a.Edge, used: f.now, forgets: &f.forgetsTCP}
		f.lines[a.Line], a.Send, s.receive = s, a.Send[1:], func(d []byte) {
			if f.lines[a.Line] == s {
				f.core.ReceiveDatagram(f.now, a.Line, d)
			}
		}
	}
	if datagram, _, _ := seal.SplitLine(a.Send); datagram != nil {
		s := f.lines[a.Line]
		f.up(s, len(a.Send)+tcpHeaders, func() { f.open(s, datagram, 2+2*tcpHeaders) })
	}
}

func (f *field) passes(s *flow) bool {
	if f.now-s.used >= *s.forgets {
		return false
	}
	s.used = f.now
	return true
}

func (f *field) up(s *flow, size int, arrive func()) {
	if f.bytes += size; f.passes(s) && !f.frozen[s.edge] {
		f.after(oneWay, arrive)
	}
}

func (f *field) down(s *flow, b []byte, overhead int) {
	if !f.frozen[s.edge] && f.passes(s) {
		f.bytes += len(b) + overhead
		f.after(oneWay, func() { s.receive(b) })
	}
}

func (f *field) open(s *flow, datagram []byte, overhead int) {
	var r seal.Request
	if len(datagram) == 0 {
		f.down(s, datagram, overhead)
	} else if f.ring.Open(f.unix(), datagram, &r) == nil {
		f.serve(s, r.Frame, func(frame []byte) {
			back, _ := r.Next()
			f.replies++
			f.down(s, back.AppendReply(nil, f.unix(), 1, frame, f.fill), overhead)
		})
	}
}

func (f *field) serve(s *flow, frame wire.Frame, reply func([]byte)) {
	var listen wire.Await
	var have wire.Have
	var m wire.Collect
	wait := func(key string, d time.Duration, end func()) {
		f.waiting[key] = &end
		f.after(d, func() {
			if f.waiting[key] == &end {
				delete(f.waiting, key)
				end()
			}
		})
	}
	deliver := func() {
		d := wire.Delivery{ID: m.ID, Result: wire.OK, Through: min(max(m.After, 1)+1, f.last), Head: f.last, View: 1}
		if d.CaughtUp = d.Through == f.last; d.Through > max(m.After, 1) {
			d.Count, d.Data = 1, (&wire.Record{Commit: d.Through, Topic: m.Prefix}).AppendStamped(nil)
		}
		reply(d.Append(nil))
	}
	switch {
	case frame.Type() == wire.TypeAskTicket:
		ticket, holder := wire.Ticket{Time: f.unix()}, seal.Holder{
			Name: "gateway-1234567", Topics: []string{"meters/gateway-1234567/"}, Follow: []string{"commands/gateway-1234567/"}, Expires: f.unix() + 1e7,
		}
		f.ring = f.ring.Draw(f.unix(), f.fill)
		ticket.Sealed, ticket.End = f.ring.Issue(f.unix(), &holder, &f.keys, f.fill)
		reply(ticket.Append(nil))
	case frame.Type() == wire.TypeHave && have.Decode(frame.Body()) == nil:
		f.listens[fmt.Sprint(s.edge, have.ID, "has")] = int(have.After)
	case f.short && frame.Type() == wire.TypeAwait && listen.Decode(frame.Body()) == nil:
		f.awaitedAt[listen.Quiet] = append(f.awaitedAt[listen.Quiet], f.now)
		if f.listens[fmt.Sprint(s.edge, listen.ID)]++; !listen.Quiet || listen.After < f.last {
			reply((&wire.News{Result: wire.OK, Registered: listen.After >= f.last, Newest: f.last, Seen: true, Short: true}).Append(nil))
		}
		if m.After, m.Prefix = listen.After, listen.Prefix; listen.After == f.last {
			wait(fmt.Sprint(s.edge, listen.ID), time.Duration(listen.Seconds)*time.Second, deliver)
		}
	case frame.Type() == wire.TypeListen && listen.Listen.Decode(frame.Body()) == nil:
		short := f.short && listen.Standby
		key := fmt.Sprint(s.edge, listen.ID)
		if listen.Quiet && f.losesQuiet {
			return
		}
		if f.listens[key]++; !listen.Quiet || listen.After < f.last {
			reply((&wire.News{Result: wire.OK, Registered: listen.After >= f.last, Newest: f.last, Seen: true, Short: short}).Append(nil))
		}
		end := func() {
			news, listens := wire.News{Result: wire.OK, Newest: f.last, Seen: true, MayBeQuiet: true, Short: short}, f.listens[key]
			reply(news.Append(nil))
			f.after(time.Second, func() {
				if news.MayBeQuiet = false; f.losesQuiet && f.listens[key] == listens {
					reply(news.Append(nil))
				}
			})
		}
		var standBy func()
		standBy = func() {
			f.after(time.Second, func() {
				if f.listens[fmt.Sprint(s.edge, listen.ID, "has")] < int(f.last) {
					end()
				} else if f.waiting[key] == nil {
					wait(key, time.Hour, standBy)
				}
			})
		}
		if life := time.Duration(listen.Seconds) * time.Second; listen.After > f.last {
			f.after(life, end)
		} else if listen.After == f.last && short {
			wait(key, life, standBy)
		} else if listen.After == f.last {
			wait(key, life, end)
		}
	case frame.Type() == wire.TypeCollect && m.Decode(frame.Body()) == nil, m.Fetch.Decode(frame.Body()) == nil && (m.Wait == 0 || m.After < f.last):
		deliver()
	default:
		wait(fmt.Sprint(s.edge, "fetch"), time.Duration(m.Wait)*time.Millisecond, deliver)
	}
}

func (f *field) commit() {
	waiting := f.waiting
	f.last, f.waiting = f.last+1, map[string]*func(){}
	for _, key := range slices.Sorted(maps.Keys(waiting)) {
		(*waiting[key])()
	}
}

// command commits one, and returns how long the gateway took to hear of it, or Never if a minute was not enough.
func (f *field) command() time.Duration {
	sent := f.now
	f.commit()
	if f.pass(time.Minute); f.heard < f.last {
		return Never
	}
	return f.heardAt - sent
}

func TestAListenerWhoseTwoEdgesFreezeIsWokenByAThird(t *testing.T) {
	for _, way := range []listen.Way{listen.ByTCP, listen.ByUDP} {
		for _, quiet := range []time.Duration{2 * time.Second, time.Minute, 3 * day} { // after the first it still has its TLS connection
			for pair := range 25 {
				f := newField(t, way, 5, uint64(pair))
				f.pass(quiet)
				f.frozen[pair/5], f.frozen[pair%5] = true, true
				if took := max(f.command(), f.command()); took > 5*time.Second {
					t.Errorf("in way %d, with the edges %v frozen after %v, a command took %v", way, f.frozen, quiet, took)
				}
			}
		}
	}
}

func TestWhatAnIdleListenerCostsItsSIMAndWhetherItIsWoken(t *testing.T) {
	for _, tc := range []struct {
		way       listen.Way
		forgets   time.Duration
		megabytes float64
	}{
		{listen.ByTCP, Never, 2}, {listen.ByTCP, 30 * time.Minute, 2}, {listen.ByTCP, 20 * time.Minute, 2},
		{listen.ByTCP, 15 * time.Minute, 2.5}, {listen.ByTCP, 10 * time.Minute, 3.5}, {listen.ByTCP, 5 * time.Minute, 6.5}, {listen.ByTCP, 2 * time.Minute, 16},
		{listen.ByUDP, Never, 2},
	} {
		f := newField(t, tc.way, 5, 1)
		f.forgetsTCP = tc.forgets
		f.pass(30 * day)
		t.Logf("way %d, forgotten after %v: %.2f MB a month", tc.way, tc.forgets, float64(f.bytes)/1e6)
		if float64(f.bytes)/1e6 > tc.megabytes || f.batches < int(30*day/(210*time.Second)) {
			t.Errorf("that is over %v MB, or %d batches are too few", tc.megabytes, f.batches)
		}
		for range 50 {
			f.pass(time.Duration(f.random.Int64N(int64(2 * time.Hour))))
			if took := f.command(); took > time.Second {
				t.Fatalf("a command took %v", took)
			}
		}
	}
}

// This is why WakeByUDP is not the default.
func TestACarrierThatForgetsUDPDelaysACommandUntilTheNextRegistration(t *testing.T) {
	f := newField(t, listen.ByUDP, 3, 1)
	f.forgetsUDP = 30 * time.Second
	f.pass(time.Minute)
	if took := f.command(); took != Never {
		t.Errorf("the command took only %v", took)
	}
	if f.pass(9 * time.Minute); f.heard < f.last {
		t.Error("it has not come after ten minutes")
	}
}

func TestAListenerLearnsThatItsNetworkNowForgetsSooner(t *testing.T) {
	f := newField(t, listen.ByTCP, 3, 1)
	f.pass(day)
	f.forgetsTCP = 3 * time.Minute
	f.pass(15 * time.Minute)
	for range 20 {
		f.pass(time.Duration(f.random.Int64N(int64(time.Hour))))
		if took := f.command(); took > time.Second {
			t.Fatalf("a command took %v", took)
		}
	}
}

func TestAMeterThatSleepsSendsNothingUnlessAWriteSaysThatCommandsWait(t *testing.T) {
	f := newField(t, listen.ByWrites, 3, 1)
	f.pass(time.Minute)
	before := f.bytes
	f.core.Wrote(f.last, -1, false)
	if f.pass(day); f.bytes > before {
		t.Fatalf("it has used %d bytes", f.bytes-before)
	}
	for _, blocked := range []bool{false, true} {
		if f.last, f.frozen[0], f.frozen[1] = f.last+1, !blocked, !blocked; blocked {
			f.forgetsUDP = 0
		}
		dials, wrote := f.dials, f.now
		f.core.Wrote(f.last, -1, false)
		if f.pass(time.Minute); f.heard < f.last || (f.dials > dials) != blocked || !blocked && f.heardAt-wrote > 5*time.Second || f.streams[0] != nil {
			t.Errorf("with UDP blocked (%t), it has heard %d of %d after %v and %d dials", blocked, f.heard, f.last, f.heardAt-wrote, f.dials-dials)
		}
	}
}

func TestAListenerComesBackFromAnOutageWithoutAHandshake(t *testing.T) {
	handshakes := 0
	for seed := range uint64(20) {
		f := newField(t, listen.ByTCP, 3, seed)
		f.pass(time.Hour)
		f.frozen = []bool{true, true, true}
		for line := range 3 {
			f.core.LineClosed(f.now, line)
		}
		f.pass(5 * time.Minute)
		dials := f.dials
		clear(f.frozen)
		if took := f.command(); took > 15*time.Second {
			t.Errorf("the first command took %v", took)
		}
		handshakes += f.dials - dials
	}
	if handshakes > 5 {
		t.Errorf("%d of 20 listeners made a handshake", handshakes)
	}
}

func TestAWritesAnswerHasAListenerRegisterAgainWithEdgesThatHaveForgottenIt(t *testing.T) {
	f := newField(t, listen.ByUDP, 3, 1)
	f.pass(time.Minute)
	clear(f.waiting)
	f.last++
	f.core.Wrote(f.last, -1, false)
	f.pass(5 * time.Second)
	if took := f.command(); took > time.Second {
		t.Errorf("the next command took %v", took)
	}
}

func TestAListenerThatMustDialAgainRegistersAgainWithEdgesThatHaveForgottenIt(t *testing.T) {
	f := newField(t, listen.ByUDP, 3, 1)
	f.pass(time.Minute)
	clear(f.waiting)
	f.core.tracks[0].sleeper.needsStream = true // as for a new ticket
	f.pass(time.Minute)
	if took := f.command(); took > time.Second {
		t.Errorf("the next command took %v", took)
	}
}

// The edges forget the listener and its connections, and send nothing, as if their machines had been replaced.
func TestAListenerThatNoEdgeRecallsHearsACommandAfterItsNextCheck(t *testing.T) {
	for _, way := range []listen.Way{listen.ByTCP, listen.ByUDP} {
		t.Run(fmt.Sprint("way ", way), func(t *testing.T) {
			for minutes := range 10 {
				f := newField(t, way, 3, 1)
				f.pass(3*time.Hour + time.Duration(minutes)*time.Minute)
				clear(f.waiting)
				for _, line := range f.lines {
					if line != nil {
						line.forgets = new(time.Duration)
					}
				}
				f.command()
				if f.pass(10 * time.Minute); f.heard < f.last {
					t.Fatal("the command has not come after the listener's next check")
				}
			}
		})
	}
}

func TestAListenersChecksTakeTurnsAgainAfterAllWereMadeAtOnce(t *testing.T) {
	f := newField(t, listen.ByTCP, 3, 1)
	f.pass(3 * time.Hour)
	f.core.tracks[0].sleeper.Check(f.now)
	f.pass(time.Second)
	before := f.bytes
	if f.pass(7 * time.Minute); f.bytes == before {
		t.Error("it has not checked its link for seven minutes")
	}
}

func TestAMeterThatSleepsCollectsAtTheEdgeThatAnsweredItsWrite(t *testing.T) {
	f := newField(t, listen.ByWrites, 3, 1)
	f.pass(time.Minute)
	for _, edge := range []int{0, 1, 2, 1, 0} {
		f.last, f.frozen = f.last+1, []bool{edge != 0, edge != 1, edge != 2}
		wrote := f.now
		f.core.Wrote(f.last, edge, false)
		if f.pass(time.Minute); f.heard < f.last || f.heardAt-wrote >= time.Second {
			t.Errorf("with only edge %d left, it has heard %d of %d after %v", edge, f.heard, f.last, f.heardAt-wrote)
		}
	}
}

// longestWithoutUDP returns how long a command took at most from a write, with two edges frozen in turn.
func longestWithoutUDP(t *testing.T, wroteByTLS bool) (longest time.Duration) {
	for seed := range uint64(20) {
		f := newField(t, listen.ByWrites, 3, seed)
		f.forgetsUDP = 0
		f.pass(time.Minute)
		for _, edge := range []int{0, 1, 2, 1, 0} {
			f.last, f.frozen = f.last+1, []bool{edge != 0, edge != 1, edge != 2}
			wrote := f.now
			f.core.Wrote(f.last, edge, wroteByTLS)
			if f.pass(10 * time.Minute); f.heard < f.last {
				t.Fatalf("with only edge %d left, it has heard %d of %d", edge, f.heard, f.last)
			}
			longest = max(longest, f.heardAt-wrote)
		}
	}
	return longest
}

func TestAMeterWithoutUDPDialsTheEdgeThatAnsweredItsWrite(t *testing.T) {
	if took := longestWithoutUDP(t, false); took > patience+2*time.Second {
		t.Errorf("a command took %v", took)
	}
}

func TestAMeterWithoutUDPHasItsCommandWithinFiveSecondsOfItsWrite(t *testing.T) {
	if took := longestWithoutUDP(t, true); took > 5*time.Second {
		t.Errorf("a command took %v", took)
	}
}

func TestAMeterThatWroteByTLSStillCollectsByUDPWhereThatWorks(t *testing.T) {
	f := newField(t, listen.ByWrites, 3, 1)
	f.pass(time.Hour)
	dials := f.dials
	f.last += 5
	f.core.Wrote(f.last, 0, true)
	if f.pass(time.Minute); f.heard < f.last || f.dials > dials {
		t.Errorf("it has heard %d of %d after %d dials", f.heard, f.last, f.dials-dials)
	}
}

// After a crash an edge recalls the last registration that it has saved, and a listener can open the replies to only its last two.
func TestAListenerMakesNoTwoQuietRegistrationsBeforeTheFirstIsSaved(t *testing.T) {
	f := newField(t, listen.ByUDP, 3, 1)
	f.short = true
	f.pass(time.Minute)
	for range 10 {
		f.commit()
		f.pass(2*oneWay + time.Millisecond)
	}
	quietAt := f.awaitedAt[true]
	if len(quietAt) < 2 {
		t.Fatalf("it has made %d quiet registrations", len(quietAt))
	}
	for i := 1; i < len(quietAt); i++ {
		if gap := quietAt[i] - quietAt[i-1]; gap < wire.SavedWithin {
			t.Errorf("one came %v after the last", gap)
		}
	}
}

func TestACommandByUDPTakesThreeWakeUpsItsDeliveryAndOneAnswerToARegistration(t *testing.T) {
	f := newField(t, listen.ByUDP, 3, 1)
	f.pass(time.Minute)
	for range 3 {
		before := f.replies
		if took := f.command(); took > time.Second || f.replies-before != 5 {
			t.Errorf("a command took %v and %d replies", took, f.replies-before)
		}
	}
}

func TestAListenerWhoseQuietRegistrationsAreLostIsStillWokenByAnyOneEdge(t *testing.T) {
	for edge := range 3 {
		for _, outage := range []bool{false, true} {
			f := newField(t, listen.ByUDP, 3, 1)
			f.pass(time.Minute)
			if f.losesQuiet = true; outage { // from just after the delivery has left, so the repeated wake-ups are lost too
				f.after(5*oneWay/2, func() { f.forgetsUDP = 0 })
				f.after(1400*time.Millisecond, func() { f.forgetsUDP = Never })
			}
			f.command()
			f.frozen = []bool{edge != 0, edge != 1, edge != 2}
			if took := f.command(); took > time.Second {
				t.Errorf("at edge %d, after an outage (%v), the next command took %v", edge, outage, took)
			}
		}
	}
}

// The edges forget their registrations, and the checks of the lines go on being answered, as by somebody on the path.
func TestForgedAnswersToChecksHideALostRegistrationOnlyForHours(t *testing.T) {
	f := newField(t, listen.ByTCP, 3, 1)
	f.pass(3 * time.Hour)
	clear(f.waiting)
	f.last++
	if f.pass(150 * time.Minute); f.heard < f.last {
		t.Error("the command has not come")
	}
}

func TestForgedAnswersToChecksHideNothingBeyondTheNextCheck(t *testing.T) {
	f := newField(t, listen.ByTCP, 3, 1)
	f.pass(3 * time.Hour)
	clear(f.waiting)
	f.last++
	var shown error
	if f.pass(10 * time.Minute); f.heard < f.last {
		shown = errors.New("the command has not come in ten minutes")
	}
	knownbug.Expect(t, shown)
}

func TestAListenerUsesAnEdgeAtOnceThatHasReturnedAfterHours(t *testing.T) {
	var shown error
	for seed := range uint64(5) {
		f := newField(t, listen.ByUDP, 3, seed)
		f.frozen[0] = true
		f.pass(3 * time.Hour)
		f.frozen[0] = false
		f.pass(5 * time.Second)
		f.frozen[1], f.frozen[2] = true, true
		if took := f.command(); took > 5*time.Second {
			shown = errors.New("with the other two frozen, a command took over 5 s")
		}
	}
	knownbug.Expect(t, shown)
}

func TestAShortExchangeTakesOneWayAndOutlastsAnyTwoFrozenEdges(t *testing.T) {
	for _, way := range []listen.Way{listen.ByTCP, listen.ByUDP} {
		for pair := range 25 {
			f := newField(t, way, 5, uint64(pair))
			f.short = true
			f.pass(time.Minute)
			for range 3 {
				replies := f.replies
				if took := f.command(); took != oneWay || way == listen.ByUDP && f.replies != replies+1 {
					t.Fatalf("in way %d a command took %v, and %d replies", way, took, f.replies-replies)
				}
			}
			f.frozen[pair/5], f.frozen[pair%5] = true, true
			if first, second := f.command(), f.command(); first > 2*time.Second || second != oneWay {
				t.Errorf("in way %d, with the edges %v frozen, commands took %v and %v", way, f.frozen, first, second)
			}
		}
	}
}

// An edge's wake-ups are limited by the size of the registration, and a wire.Have gets no answer.
func TestAListenerFindsOutThatItsStandbyHasMissedManyCommands(t *testing.T) {
	f := newField(t, listen.ByUDP, 3, 1)
	f.short = true
	f.pass(time.Minute)
	lead := f.core.tracks[0].sleeper.Edge()
	standby := (lead + 1) % 3
	f.frozen[standby] = true
	for range 5 {
		f.commit()
		f.pass(5 * time.Second)
	}
	f.frozen[standby] = false
	f.pass(5 * time.Second)
	f.frozen[lead], f.frozen[(lead+2)%3] = true, true
	if took := f.command(); took > 5*time.Second {
		t.Errorf("a command took %v", took)
	}
}

func TestWhatAnIdleListenerCostsWithALead(t *testing.T) {
	for way, megabytes := range map[listen.Way]float64{listen.ByTCP: 2, listen.ByUDP: 2.2} {
		f := newField(t, way, 5, 1)
		f.short = true
		f.pass(30 * day)
		t.Logf("way %d: %.2f MB a month", way, float64(f.bytes)/1e6)
		if spent, took := float64(f.bytes)/1e6, f.command(); spent > megabytes || took != oneWay {
			t.Errorf("that is over %v MB, or a command then took %v", megabytes, took)
		}
	}
}

func TestABroughtRecordIsTakenOnlyFromThePlaceThatItWasReadFrom(t *testing.T) {
	f := newField(t, listen.ByUDP, 3, 1)
	f.short = true
	f.pass(time.Minute)
	l, frame := f.core.tracks[0], wire.Frame(new(wire.Delivery).Append(nil))
	earlier := l.at.Place
	if f.command(); l.adopt(f.now, frame, earlier) || !l.adopt(f.now, frame, l.at.Place) || l.adopt(f.now, frame, l.at.Place) {
		t.Error("it takes one from an earlier place, none from its own, or one beside a read")
	}
}
