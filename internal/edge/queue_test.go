package edge

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"corvale.example/harrowgate/internal/lab/slow"
	"corvale.example/harrowgate/internal/proto/wire"
)

// An uploader keeps a window of equal writes in flight.
type uploader struct {
	*client
	write          wire.Write
	sent, applied  wire.RequestNum
	window, turned int // turned counts retry_later
}

func (w *world) uploaders(count, size, window int) (list []*uploader) {
	for i := range count {
		g := w.registered(fmt.Sprint("uploader-", size, "-", i))
		list = append(list, &uploader{client: g, write: writeOf("t", strings.Repeat("x", size)), window: window})
	}
	return list
}

func (u *uploader) step() {
	u.w.t.Helper()
	for _, a := range u.answers() {
		switch {
		case a.Result == wire.RetryLater:
			u.turned, u.sent = u.turned+1, min(u.sent, a.First-1)
		case a.Replies[0].Result != wire.Applied || a.First != u.applied+1:
			u.w.t.Fatalf("after %d writes came %+v", u.applied, a)
		default:
			u.applied++
		}
	}
	for range u.window - int(u.sent-u.applied) {
		u.sent++
		u.submitWrites(u.sent, u.write)
	}
}

// A slowPrimary answers one batch, in order, in the time that its bytes take at 50 MB/s.
type slowPrimary struct {
	*world
	queue []wire.Batch
}

func (p *slowPrimary) step(uploaders ...*uploader) {
	for _, u := range uploaders {
		u.step()
	}
	p.announce()
	if p.queue = append(p.queue, p.take()...); len(p.queue) > 0 {
		p.now += time.Duration(len(p.queue[0].Commands)) * time.Second / 50e6
		p.fromReplica(p.leader(), p.commit(p.queue[0]))
		p.queue = p.queue[1:]
	}
}

func newSlowPrimary(t *testing.T, config Config) *slowPrimary {
	p := &slowPrimary{world: newWorld(t, 10000, config)}
	p.primary.Forget = true
	return p
}

func TestThoseWhoAskLittleDoNotWaitForBacklogs(t *testing.T) {
	p := newSlowPrimary(t, Config{})
	urgent := p.open(Identity{Name: "urgent", Role: Gateway, Priority: true}, StreamTerms)
	others := []*client{urgent, p.gateway("small"), p.gateway("uploader-of-5-kB")}
	uploaders := p.uploaders(20, 100_000, 16) // 640 ms of the primary's time
	for range 100 {
		p.step(uploaders...)
	}
	for i, g := range others {
		began := p.now
		g.submitWrites(1, writeOf("t", strings.Repeat("x", 100+i/2*5000)))
		for len(g.frames) == 0 {
			p.step(uploaders...)
		}
		if g.expect("1:applied"); p.now-began > 50*time.Millisecond {
			t.Errorf("%s waited %v", g.conn.identity.Name, p.now-began)
		}
	}
	if queued := p.core.Stats(p.now).BacklogBytes; queued < 25e6 {
		t.Fatalf("the backlog had only %d bytes", queued)
	}
}

func TestBacklogsGetEqualBytesWhateverTheirWrites(t *testing.T) {
	p := newSlowPrimary(t, Config{})
	uploaders := append(p.uploaders(8, 250_000, 16), p.uploaders(8, 20_000, 16)...)
	uploaders = append(uploaders, p.uploaders(8, 100_000, 4)...)
	for end := p.now + 3*time.Second; p.now < end; {
		p.step(uploaders...)
	}
	var shares []int
	total := 0
	for _, u := range uploaders {
		shares = append(shares, int(u.applied)*len(u.write.Payload))
		total += shares[len(shares)-1]
	}
	for _, share := range shares {
		if mean := total / len(shares); share < mean*85/100 || share > mean*115/100 {
			t.Fatalf("the shares are %v", shares)
		}
	}
}

func TestAWriteNeverOvertakesItsGatewaysBacklog(t *testing.T) {
	for _, priority := range []bool{false, true} {
		w := newWorld(t, 100, Config{})
		g := w.open(Identity{Name: "g", Role: Gateway, Priority: priority}, StreamTerms)
		var want []string
		for n := wire.RequestNum(1); n <= 16; n++ {
			size := wire.MaxPayload
			if n == 1 || n > 12 {
				size = 1
				w.now += time.Minute // it would now belong to another cohort
			}
			g.submitWrites(n, writeOf("t", strings.Repeat("x", size)))
			want = append(want, fmt.Sprint(n, ":applied"))
		}
		w.settle()
		g.expect(strings.Join(want, " "))
		w.requireIdle()
	}
}

func TestAFullEdgeRefusesBacklogsFirstAndSpreadsTheirReturn(t *testing.T) {
	slow.Skip(t)
	p := newSlowPrimary(t, Config{MaxPendingBytes: 4 << 20})
	light, modest, uploaders := p.registered("light"), p.registered("modest"), p.uploaders(100, 50_000, 4)
	logged, longest := p.primary.Logged, uint32(0)
	for _, u := range uploaders {
		u.step()
		for _, frame := range u.frames {
			var a wire.Answer
			if a.Decode(frame.Body()) == nil {
				longest = max(longest, a.RetryAfter)
			}
		}
	}
	if longest < 200 {
		t.Errorf("17 MB were refused, and all told to return within %d ms", longest)
	}
	light.submit(1)
	modest.submitWrites(1, writeOf("t", strings.Repeat("x", 5000)))
	light.expect("")
	modest.expect("")

	applied := 0
	for range 200 {
		p.step(uploaders...) // which fails at a gap
	}
	for _, u := range uploaders {
		u.window = 0
		u.step()
		applied += int(u.applied)
	}
	light.expect("1:applied")
	modest.expect("1:applied")
	if n := p.primary.Logged - logged - 2; n != applied {
		t.Errorf("%d commands were logged for %d writes", n, applied)
	}
}

func TestOnlyTheNewWritesOfARepeatAreLogged(t *testing.T) {
	for speaks, want := range map[wire.Format]string{
		wire.Format2: "1:applied 2:applied 3:applied 4:refused",
		wire.Format1: "1:applied 2:applied 1:already_applied 2:replayed 3:applied 4:refused", // it expects whole answers
	} {
		w := newWorld(t, 100, Config{})
		g := w.open(Identity{Name: "g", Role: Gateway, Topics: []string{"t"}, Speaks: speaks}, StreamTerms)
		g.submit(1, 2)
		g.submitWrites(1, writeOf("t", "payload 1"), writeOf("t", "payload 2"), writeOf("t", "three"), writeOf("other", ""))
		w.settle()
		g.expect(want)
		w.requireIdle()
	}
}

func TestARepeatTakesOverFromACopyWhoseConnectionHasEnded(t *testing.T) {
	for _, terms := range []*Terms{StreamTerms, CallTerms} {
		w := newWorld(t, 100, Config{})
		session, logged := w.registered("g").session, w.primary.Logged
		var g *client
		for range 5 {
			if g != nil {
				w.core.Closed(w.now, g.conn)
			}
			g = w.open(Identity{Name: "g", Role: Gateway}, terms)
			g.session = session
			g.submit(1)
		}
		w.settle()
		if g.expect("1:applied"); w.primary.Logged != logged+1 {
			t.Errorf("%d copies were logged", w.primary.Logged-logged)
		}
		w.requireIdle()
	}
}

func TestARepeatThatCrossesItsAnswerStaysOutOfTheLog(t *testing.T) {
	w := newWorld(t, 100, Config{Grant: 1})
	g := w.open(Identity{Name: "g", Role: Gateway, Speaks: wire.Format2}, StreamTerms)
	w.gateway("ahead").submit(1)
	ahead := w.take()[0]
	g.submit(1, 2) // both with the registration
	w.fromReplica(0, w.commit(ahead))
	first := w.take()[0]
	g.submit(3, 4)
	w.now += time.Second
	w.fromReplica(0, w.commit(first))
	g.expect("1:applied 2:applied")

	g.submit(1, 2, 3, 4) // under the session's number
	w.now += maxCrossing
	g.submit(2, 3, 4) // so that answer was lost
	w.settle()
	g.expect("3:applied 4:applied 2:already_applied")
	w.requireIdle()
}

// After a failover, those that have waited longest must not wait for smaller requests that came later.
func TestRequestsOfAboutTheSameSizeGoInTheOrderOfTheirArrival(t *testing.T) {
	w := newWorld(t, 100, Config{Grant: 1})
	var gateways []*client
	for i := range 20 {
		g := w.gateway(fmt.Sprint("g", i))
		g.submitWrites(1, writeOf("t", strings.Repeat("x", 500-20*i)))
		gateways = append(gateways, g)
	}
	for _, g := range gateways {
		w.fromReplica(0, w.commit(w.take()[0]))
		g.expect("1:applied")
	}
}

// The first copy's answer may be from before the repeat was sent, and would report an old request as new.
func TestARepeatIsNotGivenAnAnswerThatIsOlderThanItself(t *testing.T) {
	for _, terms := range []*Terms{StreamTerms, CallTerms} {
		w := newWorld(t, 100, Config{})
		g := w.registered("g")
		g.submit(1)
		delayed := w.commit(w.take()[0])
		w.core.Closed(w.now, g.conn)

		elsewhere := *w
		elsewhere.core = New(Config{Replicas: testReplicas})
		elsewhere.announce()
		moved := elsewhere.gateway("g")
		moved.session = g.session
		moved.submit(2)
		elsewhere.settle()
		moved.expect("2:applied")

		back := w.open(Identity{Name: "g", Role: Gateway}, terms)
		back.session = g.session
		back.submit(1)
		w.fromReplica(0, delayed)
		w.settle()
		back.expect("1:already_applied")
		w.requireIdle()
	}
}
