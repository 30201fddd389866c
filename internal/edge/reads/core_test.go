package reads

import (
	"bytes"
	"fmt"
	"slices"
	"testing"
	"time"

	"corvale.example/harrowgate/internal/base/prefixes"
	"corvale.example/harrowgate/internal/proto/wire"
)

const tick = 10 * time.Millisecond

// A world is a Core's host, with three replicas that share one log. Replica 0 is the primary.
type world struct {
	handOver wire.HandOver // unanswered

	t       testing.TB
	core    *Core
	now     time.Duration
	cluster Cluster
	log     []wire.Record // by commit number, from 1; a barrier has no topic

	refusal *wire.Delivery // the answer to the next scan, if not nil

	released   wire.Commit // a replica no longer has these records, though the feed may
	view       wire.ViewID // of the whole log, unless 0
	remembered wire.Commit // the edge takes the log to reach at least this far

	links         []*link
	barrier       bool // one is under way
	noQuorum      bool
	stalled       bool // the primary leads, but commits nothing
	refusesLinks  bool
	spared        Link // it outlasts refusesLinks, and answers once a second, as a quiet feed does
	holdScans     bool
	hungPrefix    string // its records are in a store that hangs, so its scans are answered wire.Unfetched, each half second
	lagging       int    // a backup that says it has applied nothing, unless 0
	mute          int    // a backup that announces itself and answers no read, unless 0
	scans         [3]int // asked of each replica
	fed, mostHeld int    // bytes
	edgeLag       uint64 // milliseconds by which the edge's own count of the clock is behind
	clients       []*client
}

type link struct {
	Link
	watched prefixes.Set
	asked   []wire.Fetch
}

func newWorld(t testing.TB) *world {
	w := &world{t: t, log: []wire.Record{{}}}
	w.core = New(Config{Replicas: 3}, w)
	w.cluster.Replicas = []Replica{{Serves: true, Primary: true}, {Serves: true}, {Serves: true}}
	w.pass(tick)
	return w
}

func (w *world) head() wire.Commit { return wire.Commit(len(w.log)) }

func (w *world) write(topic string, size int) {
	w.log = append(w.log, wire.Record{Commit: w.head() + 1, Topic: []byte(topic), Payload: make([]byte, size)})
}

func (w *world) Barrier() { w.barrier = true }

func (w *world) HandOver(list wire.HandOver) { w.handOver = list }

func (w *world) Close(id Link) {
	w.links = slices.DeleteFunc(w.links, func(l *link) bool { return l.Link == id })
}

func (w *world) Send(id Link, frames []byte) {
	if !slices.ContainsFunc(w.links, func(l *link) bool { return l.Link == id }) {
		w.links = append(w.links, &link{Link: id})
	}
	l := w.links[slices.IndexFunc(w.links, func(l *link) bool { return l.Link == id })]
	for frame, rest, _ := wire.Split(bytes.Clone(frames), wire.MaxFrame); frame != nil; frame, rest, _ = wire.Split(rest, wire.MaxFrame) {
		var fetch wire.Fetch
		var tail wire.Tail
		var watch wire.Watch
		switch {
		case frame.Type() == wire.TypeFetch && fetch.Decode(frame.Body()) == nil:
			l.asked = append(l.asked, fetch)
			w.scans[id.Replica]++
		case frame.Type() == wire.TypeTail && tail.Decode(frame.Body()) == nil:
			l.asked = append(l.asked, wire.Fetch{ID: tail.ID, After: tail.After, MaxBytes: tail.MaxBytes, Room: wire.MaxFrame})
		case watch.Decode(frame.Body()) != nil:
			w.t.Fatalf("a frame of type %d", frame.Type())
		case watch.Remove:
			l.watched.Delete(string(watch.Prefix))
		default:
			l.watched.Put(string(watch.Prefix), struct{}{})
		}
	}
}

func (w *world) hangs(l *link, f *wire.Fetch) bool {
	return !l.Feed && w.hungPrefix != "" && string(f.Prefix) == w.hungPrefix
}

func (w *world) answer(l *link, f *wire.Fetch) wire.Frame {
	m, frame := wire.Delivery{ID: f.ID, Result: wire.OK, Through: f.After, Head: w.head(), View: w.view}, make([]byte, wire.DeliveryHeadSize)
	if f.View != 0 && f.View != w.view {
		m.Result, m.Foreign = wire.Invalid, true
		return m.Seal(frame)
	}
	if w.hangs(l, f) {
		m.Result = wire.Unfetched
		return m.Seal(frame)
	}
	if !l.Feed && w.refusal != nil {
		m.Result, m.Foreign, w.refusal = w.refusal.Result, w.refusal.Foreign, nil
		return m.Seal(frame)
	}
	if !l.Feed && f.After != 0 && f.After < w.released {
		if m.Released = f.Onward; !f.Onward {
			m.Result = wire.Truncated
			return m.Seal(frame)
		}
		m.Through = w.released
	}
	for ; m.Through < m.Head && (f.Until == 0 || m.Through < f.Until) && !m.Full; m.Through++ {
		r := &w.log[m.Through]
		if r.Topic == nil || l.Feed && !l.watched.Matches(r.Topic) || !bytes.HasPrefix(r.Topic, f.Prefix) {
			continue
		}
		if m.Full = len(frame)+r.StampedSize() > int(f.Room); m.Full {
			break
		}
		if n := wire.RunLength(w.log[m.Through:m.Head]); l.Feed && n > 0 {
			frame, _ = wire.AppendRun(frame, w.log[m.Through:][:n])
			m.Through, m.Count = m.Through+wire.Commit(n-1), m.Count+uint32(n-1)
		} else {
			frame = r.AppendStamped(frame)
		}
		m.Extended = m.Extended || r.HasExtras()
		m.Count, m.Full = m.Count+1, len(frame) >= int(f.MaxBytes)
	}
	if l.Feed {
		w.fed += len(frame) - wire.DeliveryHeadSize
	}
	return m.Seal(slices.Clip(frame))
}

// pass gives each request one tick to be answered.
func (w *world) pass(d time.Duration) {
	for end := w.now + d; w.now < end; {
		w.now += tick
		w.cluster.Commit = max(w.head(), w.remembered)
		for i := range w.cluster.Replicas {
			w.cluster.Replicas[i].Commit = w.head()
		}
		w.cluster.Replicas[0].Primary = !w.noQuorum // a primary without one steps down
		if w.lagging != 0 {
			w.cluster.Replicas[w.lagging].Commit = 0
		}
		w.cluster.ExpiryClock, w.cluster.Date = w.clock()-w.edgeLag, w.clock()-w.edgeLag+dateOffset
		w.core.Tick(w.now, w.cluster)
		if w.barrier && !w.noQuorum && !w.stalled {
			w.barrier, w.log = false, append(w.log, wire.Record{})
			w.core.Confirmed(w.now, Confirmation{Commit: w.head(), ExpiryClock: w.clock()})
		}
		for _, l := range slices.Clone(w.links) {
			if l.Link == w.spared && w.now%time.Second != 0 {
				continue
			}
			if w.refusesLinks && l.Link != w.spared {
				w.core.Down(w.now, l.Link)
			} else if asked := l.asked; (l.Feed || !w.holdScans) && w.cluster.Replicas[l.Replica].Serves && (w.mute == 0 || l.Replica != w.mute) {
				l.asked = nil
				for i := range asked {
					if w.hangs(l, &asked[i]) && w.now%(time.Second/2) != 0 {
						l.asked = append(l.asked, asked[i])
					} else if err := w.core.Frame(w.now, l.Link, w.answer(l, &asked[i])); err != nil {
						w.t.Fatal(err)
					}
				}
			}
		}
		for _, c := range w.clients {
			c.take()
		}
		w.mostHeld = max(w.mostHeld, w.core.held)
	}
}

// A client follows a prefix, and asks again after each last answer.
type client struct {
	*Client
	w                *world
	fetch            wire.Fetch
	waiting          *Answer
	stalled, dropped bool
	gateway          bool
	rate             int           // bytes a second that its link carries; 0 is any number
	began            time.Duration // when its answer came
	records          int
	last             wire.Delivery
}

func (w *world) follow(prefix string, after wire.Commit) *client {
	c := &client{w: w, fetch: wire.Fetch{Prefix: []byte(prefix), After: after, Ahead: wire.Unasked}}
	c.Client, w.clients = NewClient(c), append(w.clients, c)
	c.ask()
	return c
}

func (c *client) ask() {
	c.fetch.ID += 1 << 32
	c.w.core.Ask(c.w.now, c.Client, &Request{Fetch: c.fetch, Gateway: c.gateway})
}

func (c *client) Deliver(a *Answer) { c.waiting, c.began = a, c.w.now }

func (c *client) Acked() uint64 { return uint64(c.w.now.Seconds() * float64(c.rate)) }

func (c *client) Drop() { c.dropped = true }

func (c *client) take() {
	a := c.waiting
	if a == nil || c.stalled && !c.dropped {
		return
	}
	if c.rate > 0 && !c.dropped && (c.w.now-c.began).Seconds()*float64(c.rate) < float64(a.bytes) {
		return
	}
	if c.waiting = nil; c.dropped {
		c.w.core.Close(c.w.now, c.Client)
	}
	if c.dropped && c.rate > 0 { // it connects again, and begins at the first byte
		c.w.core.Taken(c.w.now, a)
		c.Client, c.dropped = NewClient(c), false
		c.ask()
		return
	}
	c.last, c.records, c.fetch.After = a.Delivery, c.records+int(a.Count), a.Through
	if c.w.core.Taken(c.w.now, a); a.CaughtUp {
		c.fetch.Wait = 60_000
		c.ask()
	}
}

func TestListenersShareOneFeedThatCarriesOnlyTheirRecords(t *testing.T) {
	w := newWorld(t)
	for i := range 5000 {
		w.follow(fmt.Sprintf("gw/%d/commands", i), 1)
	}
	w.pass(time.Second)
	before := w.core.Stats()
	for i := range 5000 {
		w.write(fmt.Sprintf("gw/%d/readings", i), 1000)
	}
	w.write("gw/77/commands", 10)
	w.pass(2 * tick)
	if after := w.core.Stats(); w.clients[77].records != 1 || w.fed > 100 || after.Scans != before.Scans || after.HeldBytes > 100 {
		t.Fatalf("%d records from a feed of %d bytes: %+v, and before %+v", w.clients[77].records, w.fed, after, before)
	}

	// The feed moves to the other backup, and misses nothing.
	w.cluster.Replicas[w.core.feed.link.Replica].Serves = false
	w.write("gw/78/commands", 10)
	w.pass(5 * tick)
	if link := w.core.feed.link; w.clients[78].records != 1 || link.Replica == 0 || w.core.Stats().Scans != before.Scans {
		t.Fatalf("%d records through %+v", w.clients[78].records, link)
	}

	for _, c := range w.clients {
		w.core.Close(w.now, c.Client)
	}
	if w.pass(2*linger + time.Second); w.core.feed.link.ID != 0 || w.core.Stats().Watched != 0 || w.core.feed.bytes != 0 {
		t.Fatalf("with no readers: %+v", w.core.Stats())
	}
}

func TestReadersThatAreBehindDoNotDelayAListener(t *testing.T) {
	w := newWorld(t)
	listener := w.follow("valve", 1)
	w.pass(time.Second)
	w.holdScans = true
	for range 5000 {
		w.follow("meters", 1)
	}
	w.write("valve", 100_000)
	if w.pass(2 * tick); listener.records != 1 || len(w.core.queued) == 0 {
		t.Fatalf("%d records, with %d readers waiting for room", listener.records, len(w.core.queued))
	}
}

func TestAPrefixTooHeavyForTheFeedIsLeftToScans(t *testing.T) {
	w := newWorld(t)
	listener, everything := w.follow("valve", 1), w.follow("", 1)
	w.pass(time.Second)
	for range 40 {
		for range 30 { // half as much again as the feed carries
			w.write("meters", 100_000)
		}
		w.pass(tick)
	}
	w.write("valve", 1)
	if w.pass(2 * tick); listener.records != 1 {
		t.Fatal("the listener waits behind the consumer of everything")
	}
	if w.pass(5 * time.Second); everything.records != 40*30+1 {
		t.Fatalf("the consumer of everything has %d records", everything.records)
	}
}

func TestConsumersThatStopReadingHoldBoundedMemoryAndStopNobody(t *testing.T) {
	w := newWorld(t)
	for range 20 {
		w.write("big", wire.MaxPayload)
	}
	for range 600 {
		w.follow("big", 1).stalled = true
	}
	lively := w.follow("big", 1)
	for range 60 {
		if w.pass(time.Second); lively.last.Result == wire.RetryLater {
			lively.ask()
		}
	}
	if lively.records != 20 || w.mostHeld > maxHeld || w.core.Stats().Dropped == 0 {
		t.Fatalf("%d records, with up to %d bytes held: %+v", lively.records, w.mostHeld, w.core.Stats())
	}
}

func TestAReaderThatIsFarBehindUsesEveryBackupAndNotThePrimary(t *testing.T) {
	w := newWorld(t)
	for range 3000 {
		w.write("t", 20_000)
	}
	c := w.follow("", 1)
	if w.pass(time.Second); c.records != 3000 || !c.last.CaughtUp || w.scans[0] != 0 || w.scans[1] < 5 || w.scans[2] < 5 {
		t.Fatalf("%d records, from %v scans", c.records, w.scans)
	}
	w.cluster.Replicas[1].Serves, w.cluster.Replicas[2].Serves = false, false
	w.pass(tick)
	c = w.follow("", 2990)
	if w.pass(time.Second); c.records != 11 || w.scans[0] == 0 {
		t.Fatalf("without backups, %d records", c.records)
	}
}

func TestALaggingBackupGetsNoReads(t *testing.T) {
	s := replicas{shunned: make([]time.Duration, 3)}
	for now := range 5 {
		s.observe(time.Duration(now)*maxLag, Cluster{Commit: 100, Replicas: []Replica{
			{Serves: true, Primary: true, Commit: 100}, {Serves: true, Commit: 99}, {Commit: 100},
		}})
	}
	if got, ok := s.choose(0, 1, make([]int, 3)); got != 0 || !ok {
		t.Fatalf("replica %d was chosen", got)
	}
}

// Checks that replicas agree rest on this.
func TestAReadThatNamesAReplicaGoesToNoOther(t *testing.T) {
	w := newWorld(t)
	w.write("t", 1)
	w.lagging = 1
	w.pass(time.Second)
	pinned := func(index int) *client {
		c := &client{w: w, fetch: wire.Fetch{Replica: uint8(index + 1), Ahead: wire.Unasked}}
		c.Client, w.clients, w.scans = NewClient(c), []*client{c}, [3]int{}
		c.ask()
		w.pass(patience + time.Second)
		w.core.Close(w.now, c.Client)
		return c
	}
	for index := range w.scans { // the primary, a backup that lags, and one that is current
		if c := pinned(index); c.records != 1 || w.scans[index] != w.scans[0]+w.scans[1]+w.scans[2] || w.fed != 0 {
			t.Errorf("a read of replica %d had %d records, from %v scans", index, c.records, w.scans)
		}
	}
	w.cluster.Replicas[2].Serves = false
	w.pass(tick)
	if c := pinned(2); c.records != 0 || c.last.Result != wire.RetryLater || w.scans != [3]int{} {
		t.Errorf("a read of a replica that does not serve had %+v, from %v scans", c.last, w.scans)
	}
}

func TestAReadThatNamesAReplicaAsksItToHaveReachedTheBarrier(t *testing.T) {
	for _, fresh := range []bool{false, true} {
		w := newWorld(t)
		w.write("t", 1)
		w.holdScans = true
		c := &client{w: w}
		c.Client, w.clients = NewClient(c), []*client{c}
		w.core.Ask(w.now, c.Client, &Request{Fresh: fresh, Fetch: wire.Fetch{Replica: 2}})
		w.pass(5 * tick)
		if len(w.links) != 1 || len(w.links[0].asked) != 1 || w.links[0].asked[0].AtLeast != w.head() {
			t.Errorf("fresh: %t; the barrier is at %d, and the replica was asked %+v", fresh, w.head(), w.links[0].asked)
		}
	}
}

func TestWithoutAQuorumAReadThatNamesAReplicaGetsWhatThatOneHas(t *testing.T) {
	for _, cutOff := range []bool{false, true} {
		w := newWorld(t)
		w.write("t", 1)
		w.noQuorum, w.cluster.CutOff = true, cutOff
		w.pass(time.Second)
		c := &client{w: w, fetch: wire.Fetch{Replica: 2, Ahead: wire.Unasked}}
		c.Client, w.clients = NewClient(c), []*client{c}
		c.ask()
		if w.pass(quorumWait + 3*tick); c.records != 1 {
			t.Errorf("cut off: %t; %d records, and then %+v", cutOff, c.records, c.last)
		}
	}
}

func TestAReadFromANewPositionAsksACurrentReplicaThoughTheFeedHasItsRecords(t *testing.T) {
	w := newWorld(t)
	w.follow("t", 1)
	w.pass(time.Second)
	after := w.head()
	w.write("t", 1)
	w.pass(2 * tick)
	c := &client{w: w}
	c.Client, w.clients, w.holdScans = NewClient(c), append(w.clients, c), true
	w.core.Ask(w.now, c.Client, &Request{Placed: true, Fetch: wire.Fetch{After: after, Prefix: []byte("t")}})
	w.pass(5 * tick)
	asked := slices.ContainsFunc(w.links, func(l *link) bool { return !l.Feed && len(l.asked) == 1 && l.asked[0].AtLeast == w.head() })
	if !asked || c.records != 0 {
		t.Fatalf("%d records, and a current replica was asked: %t", c.records, asked)
	}
	w.holdScans = false
	if w.pass(2 * tick); c.records != 1 {
		t.Fatalf("%d records", c.records)
	}
}

func TestAReaderThatSkipsAfterItWasTruncatedIsToldReleasedThoughTheFeedHasItsRecords(t *testing.T) {
	w := newWorld(t)
	w.follow("t", 1)
	w.pass(time.Second)
	after := w.head()
	w.write("t", 1)
	w.pass(2 * tick)
	w.released = w.head()
	c := &client{w: w}
	c.Client, w.clients = NewClient(c), append(w.clients, c)
	w.core.Ask(w.now, c.Client, &Request{Placed: true, Fetch: wire.Fetch{ID: 1, After: after, Prefix: []byte("t")}})
	if w.pass(5 * tick); c.last.Result != wire.Truncated {
		t.Fatalf("its first read gets %+v", c.last)
	}
	w.core.Ask(w.now, c.Client, &Request{Fetch: wire.Fetch{ID: 2, After: after, Onward: true, Prefix: []byte("t")}})
	if w.pass(5 * tick); c.last.Result != wire.OK || !c.last.Released {
		t.Errorf("its second gets %+v", c.last)
	}
}

// The replicas that the edge can reach may have missed a discard.
func TestWithoutAQuorumANewReaderGetsNoRecords(t *testing.T) {
	w := newWorld(t)
	w.write("t", 1)
	listener := w.follow("other", 1)
	w.pass(time.Second)
	w.noQuorum = true
	c := w.follow("t", 0)
	if w.pass(patience + time.Second); c.records != 0 || c.last.Result != wire.RetryLater || c.last.Elsewhere || listener.last.Result != wire.OK {
		t.Fatalf("%d records, and then %+v; the listener has %+v", c.records, c.last, listener.last)
	}
	w.cluster.CutOff = true
	if w.pass(cutOffTime + 2*tick); listener.last.Result != wire.RetryLater || !listener.last.Elsewhere {
		t.Fatalf("an edge that is cut off told its listener %+v", listener.last)
	}
}

func TestWhileThePrimaryCannotCommitOnlyANewReaderWaits(t *testing.T) {
	w := newWorld(t)
	w.write("t", 1)
	old := w.follow("t", 0)
	w.pass(time.Second)
	w.write("t", 1)
	w.stalled = true
	c := w.follow("t", 0)
	if w.pass(patience + time.Second); c.records != 0 || c.last.Result != wire.RetryLater || c.last.Elsewhere || old.records != 2 {
		t.Fatalf("the new reader has %d records and %+v, and the old one %d", c.records, c.last, old.records)
	}
	w.stalled = false
	c = w.follow("t", 0)
	if w.pass(time.Second); c.records != 2 || !c.last.CaughtUp {
		t.Fatalf("afterwards a reader has %d records and %+v", c.records, c.last)
	}
}

// An edge takes a second to believe that the replicas have started from old copies of their disks.
func TestNobodyCatchesUpWithAHistoryThatWasLost(t *testing.T) {
	w := newWorld(t)
	for range 1000 {
		w.write("t", 1)
	}
	w.follow("t", w.head())
	w.pass(time.Second)
	w.remembered, w.log = w.head(), w.log[:10]
	c := w.follow("t", w.remembered)
	if w.pass(time.Second); c.last.CaughtUp && c.last.Head > w.head() {
		t.Fatalf("before the edge knew, a reader was told %+v", c.last)
	}
	w.remembered = 0
	if w.pass(time.Second); !c.last.CaughtUp || c.last.Head > w.head() {
		t.Fatalf("the log ends at %d, and a reader was told %+v", w.head(), c.last)
	}
}

// Its position may have been made on another connection, or be one of many on this one.
func TestANewNamedReaderIsToldReleasedThoughTheFeedHasItsRecords(t *testing.T) {
	for _, asks := range []int{1, 2} { // the second replaces the first before it is answered
		w := newWorld(t)
		w.follow("t", 1)
		w.pass(time.Second)
		after := w.head()
		w.write("t", 1)
		w.pass(2 * tick)
		w.released = w.head()
		c := &client{w: w, fetch: wire.Fetch{After: after, Made: w.head(), Onward: true, Prefix: []byte("t")}}
		c.Client, w.clients = NewClient(c), append(w.clients, c)
		for range asks {
			c.ask()
		}
		if w.pass(5 * tick); c.last.Result != wire.OK || !c.last.Released {
			t.Errorf("after %d requests it gets %+v", asks, c.last)
		}
		scans, records := w.core.Stats().Scans, c.records
		w.write("t", 1)
		if w.pass(5 * tick); c.records != records+1 || w.core.Stats().Scans != scans {
			t.Errorf("its next read gets %d records from %d scans", c.records-records, w.core.Stats().Scans-scans)
		}
	}
}

// It may have yet to apply a worker's takeover of its share, or the opening of the reader's view.
func TestALaggingReplicasRefusalIsNotPassedOn(t *testing.T) {
	for _, refusal := range []wire.Delivery{{Result: wire.Fenced}, {Result: wire.Invalid, Foreign: true}} {
		w := newWorld(t)
		w.write("t", 1)
		w.view, w.refusal = 7, &refusal
		w.pass(tick)
		if a := w.askOnce(Request{Fetch: wire.Fetch{After: 1, View: w.view, Prefix: []byte("t")}}).waiting; a == nil || a.Count != 1 || w.refusal != nil {
			t.Errorf("after a replica's %v, the reader gets %+v", refusal.Result, a)
		}
	}
}

func TestAnEdgeThatCanOpenNoLinkForReadingSendsItsReadersElsewhere(t *testing.T) {
	w := newWorld(t)
	w.write("t", 1)
	w.refusesLinks = true
	read := Request{Fetch: wire.Fetch{After: 1, Prefix: []byte("t"), Wait: 600_000}}
	c := w.askOnce(read)
	if w.pass(9 * time.Second); c.waiting != nil {
		t.Fatalf("within 10 s the reader gets %+v", c.waiting)
	}
	if w.pass(3 * time.Second); c.waiting == nil || !c.waiting.Elsewhere {
		t.Fatalf("after 12 s the reader gets %+v", c.waiting)
	}
	w.refusesLinks = false
	w.pass(time.Second)
	if a := w.askOnce(read).waiting; a == nil || a.Count != 1 {
		t.Errorf("once links can be opened, a reader gets %+v", a)
	}
}

func TestAnEdgeThatKeepsOnlyItsFeedSendsReadersOfOlderRecordsElsewhere(t *testing.T) {
	w := newWorld(t)
	w.write("old", 1)
	follower := w.follow("new", w.head())
	w.pass(time.Second)
	w.refusesLinks, w.spared = true, w.core.feed.link
	c := w.askOnce(Request{Fetch: wire.Fetch{After: 1, Prefix: []byte("old"), Wait: 600_000}})
	for range 12 {
		w.write("new", 1)
		w.pass(time.Second)
	}
	if c.waiting == nil || !c.waiting.Elsewhere {
		t.Errorf("after 12 s the reader of older records gets %+v", c.waiting)
	}
	if follower.records != 12 || follower.last.Result != wire.OK {
		t.Errorf("the feed's reader has %d records, and then %+v", follower.records, follower.last)
	}
}

func TestAReplicaThatAResizeHasJustAddedCanBeRead(t *testing.T) {
	w := newWorld(t)
	w.write("t", 1)
	all, read := w.cluster.Replicas, Request{Fetch: wire.Fetch{Replica: 3}}
	w.cluster.Replicas = all[:2]
	if c := w.askOnce(read); c.waiting == nil || c.waiting.Result != wire.Invalid {
		t.Errorf("before the resize, its reader gets %+v", c.waiting)
	}
	w.cluster.Replicas = all
	if c := w.askOnce(read); c.waiting == nil || c.waiting.Count != 1 {
		t.Errorf("one that asks before the next tick gets %+v", c.waiting)
	}
}
