package reads

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"corvale.example/harrowgate/internal/proto/wire"
)

// A region is edges that share a log, and gateways that are registered at three of them each. A gateway collects at the edge
// that wakes it first, a round trip later, and confirms there after another. It registers again wherever that is asked of it.
type region struct {
	edges    []*world
	due      map[time.Duration][]func()
	gateways []*member
	// datagrams counts both ways, and whenHeard has that count as the last gateway had its command.
	datagrams, whenHeard, heard int
}

type member struct {
	region  *region
	number  int
	prefix  string
	has     wire.Commit
	heardAt time.Duration
	deafTo  []int // edges
}

type post struct {
	*member
	edge int
	id   uint32
}

const memberTrip = 80 * time.Millisecond

func newRegion(t *testing.T, edges, gateways, posts int) *region {
	r := &region{due: map[time.Duration][]func(){}}
	for range edges {
		r.edges = append(r.edges, newWorld(t))
	}
	for i := range gateways {
		m := &member{region: r, number: i, prefix: fmt.Sprintf("commands/%d/", i), has: 1}
		r.gateways = append(r.gateways, m)
		for n := range posts {
			(&post{m, (i/7 + n) % edges, uint32(1000*i + n)}).register()
		}
	}
	r.pass(time.Second)
	r.datagrams = 0
	return r
}

func (r *region) now() time.Duration { return r.edges[0].now }

func (r *region) later(d time.Duration, do func()) { r.due[r.now()+d] = append(r.due[r.now()+d], do) }

func (r *region) pass(d time.Duration) {
	for range d / tick {
		for _, w := range r.edges {
			w.barrier = false // so the logs stay alike, and every trip takes no time
			w.core.Confirmed(w.now, Confirmation{Commit: w.head()})
			w.stalled = true
			w.pass(tick)
		}
		for _, do := range r.due[r.now()] {
			do()
		}
		delete(r.due, r.now())
	}
}

func (r *region) broadcast() time.Duration {
	for _, w := range r.edges {
		w.broadcast("shed", 0, len(r.gateways))
	}
	return r.now()
}

func (r *region) lastHeard() (last time.Duration) {
	for _, m := range r.gateways {
		last = max(last, m.heardAt)
	}
	if r.heard < len(r.gateways) {
		return never
	}
	return last
}

func (p *post) register() {
	w := p.region.edges[p.edge]
	p.region.datagrams++
	w.core.Listen(w.now, &Registration{Reader: uint64(p.number), ID: p.id, After: p.has, Lasts: time.Hour, Prefix: p.prefix, Stem: "commands/"}, p)
}

func (p *post) Tell(m wire.News) {
	r, core := p.region, p.region.edges[p.edge].core
	if slices.Contains(p.deafTo, p.edge) {
		return
	}
	if r.datagrams++; m.Newest > p.has {
		p.has = m.Newest
		r.later(memberTrip, func() {
			core.collects(uint64(p.number), []byte(p.prefix))
			r.datagrams, r.heard, p.heardAt = r.datagrams+2, r.heard+1, r.now()
			r.whenHeard = r.datagrams
		})
		r.later(2*memberTrip, func() {
			core.Confirms(uint64(p.number), p.prefix, p.has, func(w Waker) bool { return w == p })
			r.datagrams += 2
		})
	}
	if !m.Registered {
		r.later(2*memberTrip, p.register)
	}
}

func TestABroadcastIsHeardBeforeMostOfItsNeedlessWakeUpsAreSent(t *testing.T) {
	r := newRegion(t, 3, 30_000, 3)
	r.broadcast()
	if r.pass(8 * time.Second); r.lastHeard() == never || r.whenHeard > 6*r.heard || r.datagrams > 11.2*30_000 {
		t.Errorf("%d have heard after %d datagrams, of %d in all", r.heard, r.whenHeard, r.datagrams)
	}
	for i, w := range r.edges {
		if s := w.core.Stats(); s.Unwoken != 0 || s.Listeners != len(r.gateways) {
			t.Errorf("edge %d is left with %+v", i, s)
		}
	}
}

func TestOtherEdgesTakeOverFromASlowOneWhichThenPutsNobodyOff(t *testing.T) {
	r := newRegion(t, 3, 30_000, 3)
	slow := r.edges[0].core
	slow.wakeRate = newWakeRate(500)
	began := r.broadcast()
	if r.pass(time.Second); slow.Backlog().Takes < LongBacklog {
		t.Errorf("while its gateways wait for it, its backlog takes %v", slow.Backlog().Takes)
	}
	if r.pass(4 * time.Second); r.lastHeard()-began > 3*time.Second || slow.Stats().Unwoken < 20_000 || slow.Backlog().Takes > LongBacklog/8 {
		t.Errorf("all have heard after %v, and its %d wake-ups take %v", r.lastHeard()-began, slow.Stats().Unwoken, slow.Backlog().Takes)
	}
}

func TestTwoEdgesThatFailAFewGatewaysOfALongBroadcastDelayThemByUnderFiveSeconds(t *testing.T) {
	for _, commands := range []int{1, 2, 1000} { // among which its parts are dealt
		t.Run(fmt.Sprint(commands), func(t *testing.T) { failAFewGateways(t, commands) })
	}
}

func failAFewGateways(t *testing.T, commands int) {
	r := newRegion(t, 3, 100_000, 3)
	few := r.gateways[5000:5030]
	for _, m := range few {
		m.deafTo = []int{0, 1}
	}
	for _, w := range r.edges {
		w.core.wakeRate = newWakeRate(5000)
	}
	began := r.now()
	for sent := 0; r.now() < began+5*time.Second; r.pass(tick) {
		if r.edges[2].core.wakeQueue.count < 4000 && r.edges[2].core.feed.position == r.edges[2].head() { // as a sender's edge would
			for _, w := range r.edges {
				w.broadcast(fmt.Sprint("shed", sent/(6*wire.MaxPartRecipients)%commands), sent, sent+6*wire.MaxPartRecipients)
			}
			sent += 6 * wire.MaxPartRecipients
		}
	}
	for _, m := range few {
		if m.heardAt == 0 {
			t.Fatalf("gateway %d has not heard, and %d others have", m.number, r.heard)
		}
	}
}

// They know a load balancer's address.
func TestGatewaysWithOneRegistrationCountInTheBacklogWhateverTheirRank(t *testing.T) {
	r := newRegion(t, 1, 30_000, 1)
	core := r.edges[0].core
	core.wakeRate = newWakeRate(5000)
	began := r.broadcast()
	r.pass(2 * time.Second)
	if takes, left := core.Backlog().Takes, time.Duration(core.Stats().Unwoken)*time.Second/5000; takes < left*2/3 {
		t.Errorf("a backlog of %v is said to take %v", left, takes)
	}
	if r.pass(5 * time.Second); r.lastHeard()-began > 6300*time.Millisecond {
		t.Errorf("all have heard after %v", r.lastHeard()-began)
	}
}

func TestAKeptWakeUpIsRepeatedUnlessItsOwnGatewayConfirmsThatRecord(t *testing.T) {
	const gateway = 300 // its rank is 0
	prefix := fmt.Sprintf("commands/%d/", gateway)
	for name, c := range map[string]struct {
		prefix   string
		short    wire.Commit
		own      bool
		repeated bool
	}{
		"its own":           {prefix, 0, true, false},
		"another consumer":  {prefix, 0, false, true},
		"another prefix":    {"commands/all/", 0, true, true},
		"an earlier record": {prefix, 1, true, true},
	} {
		w := newWorld(t)
		s := w.fleet(gateway + 1)[gateway]
		w.broadcast("shed", 0, gateway+1)
		newest := w.head()
		if w.pass(time.Second / 2); s.last() != (wire.News{Result: wire.OK, Newest: newest, Seen: true, Registered: true}) {
			t.Fatalf("it is told %+v", s.news)
		}
		w.core.Confirms(gateway, c.prefix, newest-c.short, func(Waker) bool { return c.own })
		if w.pass(6 * time.Minute); len(s.news) != 2+6*int(wire.Flag(c.repeated, 1)) || s.last().Registered == c.repeated {
			t.Errorf("after the confirmation of %s, it is told %+v", name, s.news)
		}
		w.writeAs("room", gateway)
		newest = w.head()
		if w.pass(3 * tick); s.last().Newest != newest || s.last().Registered {
			t.Errorf("after the confirmation of %s and another record, it is told %+v", name, s.news)
		}
	}
}

func TestStandbysDoNotCrowdOutTheLeadsOfABroadcastThatTakesSeconds(t *testing.T) {
	w := newWorld(t)
	w.core.wakeRate = newWakeRate(5000)
	var firsts, standbys []*sleeper
	for i := range 36_000 {
		s := new(sleeper)
		w.core.Listen(w.now, &Registration{Reader: uint64(i), After: w.head(), Lasts: time.Hour, Prefix: fmt.Sprintf("commands/%d/", i), Stem: "commands/", Standby: i%3 != 0}, s)
		if i%3 == 0 {
			firsts = append(firsts, s)
		} else {
			standbys = append(standbys, s)
		}
	}
	w.pass(time.Second)
	w.broadcast("first", 0, 18_000)
	w.pass(1100 * time.Millisecond)
	w.broadcast("first", 18_000, 36_000)
	if w.pass(1500 * time.Millisecond); woken(firsts) < len(firsts) || woken(standbys) > len(standbys)/10 {
		t.Errorf("%d of the first edge's gateways are woken, and %d standbys", woken(firsts), woken(standbys))
	}
	if w.pass(4 * time.Second); woken(standbys) < len(standbys) {
		t.Errorf("only %d standbys are woken in the end", woken(standbys))
	}
}

// Its gateways have one registration each, so they need the reserve's wake-ups too.
func TestASecondSendersCommandTakesTurnsWithABroadcastInTheReserve(t *testing.T) {
	const many, few = 30_000, 300
	for name, c := range map[string]struct {
		first int
		after time.Duration
	}{
		"other gateways":          {many, time.Second},
		"some of the broadcast's": {many / 2, time.Second},
		"once that is overdue":    {many, 4 * time.Second},
	} {
		first := c.first
		r := newRegion(t, 1, many+few, 1)
		w := r.edges[0]
		w.core.wakeRate = newWakeRate(5000)
		w.broadcast("shed", 0, many)
		r.pass(c.after)
		for i := range few {
			w.writeAs("second", first+i)
		}
		r.pass(time.Second / 2)
		lack := 0
		for _, m := range r.gateways[first:][:few] {
			lack += int(wire.Flag(m.heardAt == 0, 1))
		}
		if lack > 0 || r.heard > many*4/5 {
			t.Errorf("%s: %d of its recipients have not heard, and %d gateways have", name, lack, r.heard)
		}
		if r.pass(7 * time.Second); r.heard < many+int(wire.Flag(first == many, 1))*few || w.core.Stats().Unwoken != 0 {
			t.Errorf("%s: in the end %d have heard: %+v", name, r.heard, w.core.Stats())
		}
	}
}
