package gateway

import (
	"container/heap"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"corvale.example/harrowgate/internal/base/steady"
	"corvale.example/harrowgate/internal/gateway/route"
	"corvale.example/harrowgate/internal/lab/standin"
	"corvale.example/harrowgate/internal/proto/wire"
	"corvale.example/harrowgate/internal/replica/broker"
)

// A world is gateways, their links and a cluster, on a fake clock.
type world struct {
	t       testing.TB
	now     time.Duration
	random  *rand.Rand
	cluster *standin.Cluster
	events  events
	order   int

	edges      []fakeEdge
	leases     bool          // devices never yield
	transient  bool          // devices return their vouchers
	priority   bool          // of every device's credential
	tickets    bool          // devices ask for tickets, and use datagrams
	commitTime time.Duration // that every answer takes
	submits    int           // that reached the cluster
	windows    int           // those of them that carried writes
	handshakes int
	// If writeCost is set, the primary takes that long for each write, and edges refuse what would wait for it.
	writeCost, primaryBusyUntil time.Duration
}

// A fakeEdge is how an edge misbehaves.
type fakeEdge struct {
	dead      bool          // it says nothing
	mute      bool          // it greets, and says nothing more
	stalls    bool          // it answers pings, and no write
	refuses   bool          // it is cut off, and hangs up after each handshake
	waits     bool          // it is cut off, and greets once that is over
	dropping  bool          // it turns away a gateway that falls back
	keyless   bool          // it cannot open any datagram
	delay     time.Duration // of what it sends
	loss      float64       // of the same
	cost      time.Duration // of its processor, for each packet in or out
	busyUntil time.Duration
}

type event struct {
	at    time.Duration
	order int
	do    func()
}

type events []event

func (e events) Len() int { return len(e) }
func (e events) Less(i, j int) bool {
	return e[i].at < e[j].at || e[i].at == e[j].at && e[i].order < e[j].order
}
func (e events) Swap(i, j int) { e[i], e[j] = e[j], e[i] }
func (e *events) Push(x any)   { *e = append(*e, x.(event)) }
func (e *events) Pop() any {
	last := (*e)[len(*e)-1]
	*e = (*e)[:len(*e)-1]
	return last
}

func newWorld(t testing.TB, seed uint64, limits func(*broker.Limits)) *world {
	return &world{t: t, random: rand.New(rand.NewPCG(seed, 0)), cluster: standin.NewCluster(limits), edges: make([]fakeEdge, 1)}
}

// leasing returns a world whose devices never yield.
func leasing(t testing.TB, limits func(*broker.Limits)) *world {
	w := newWorld(t, 1, limits)
	w.leases = true
	return w
}

func slots(n int) func(*broker.Limits) { return func(l *broker.Limits) { l.Sessions = n } }

func (w *world) after(d time.Duration, do func()) {
	w.order++
	heap.Push(&w.events, event{w.now + max(d, 0), w.order, do})
}

func (w *world) run(d time.Duration) {
	end := w.now + d
	for len(w.events) > 0 && w.events[0].at <= end {
		e := heap.Pop(&w.events).(event)
		w.now = e.at
		e.do()
	}
	w.now = end
}

func (w *world) between(lo, hi time.Duration) time.Duration {
	return lo + time.Duration(w.random.Int64N(int64(hi-lo)+1))
}

func (w *world) wantStored(want ...string) {
	w.t.Helper()
	if got := w.cluster.Payloads(); !slices.Equal(got, want) {
		w.t.Fatalf("the cluster holds %q, want %q", got, want)
	}
}

// A path is how a link treats the frames of one direction.
type path struct {
	loss, duplicate float64
	late            float64 // the chance of up to 2 s more
}

// A device is a core with its host: an outbox, a link and a timer.
type device struct {
	*world
	name           string
	window         int
	core           *Core
	rttMin, rttMax time.Duration
	out, in        path
	edgeDelay      time.Duration // added to each dial
	greeting       []byte        // if set, sent in place of a current one
	dropSubmits    bool
	tamper         func(*wire.Answer)
	onFinish       func(Finished)

	conns       map[int]int // by edge: the number of the dial
	conn, dials int         // conn is the latest, or 0 once that has been hung up
	carrier
	deadConn int // this connection drops everything
	alarm    time.Duration

	saved    []byte
	voucher  []byte
	memory   route.Memory
	ticket   Ticket
	stored   []Write
	unsaved  []Write
	sent     []wire.Frame
	outcomes []Finished
}

// device returns a device that has been in touch with the cluster before.
func (w *world) device(name string, rtt time.Duration) *device {
	d := &device{world: w, name: name, window: wire.MaxWindow, rttMin: rtt, rttMax: rtt}
	d.saved = (&State{Cluster: w.cluster.ID, Commit: 1}).Append(nil)
	d.reboot()
	return d
}

// connected returns a device that has been greeted, and whose first writes ride.
func (w *world) connected(name string) *device {
	d := w.device(name, 20*time.Millisecond)
	w.run(100 * time.Millisecond)
	d.giveStanding()
	return d
}

// giveStanding makes it as if the device's last session had been answered just now.
func (d *device) giveStanding() {
	_, commit := d.cluster.Broker.Applied()
	d.core.standing = standing{commit: commit, until: d.now + standingLife}
}

// reboot keeps only what was saved.
func (d *device) reboot() {
	state, err := DecodeState(d.saved)
	if err == nil {
		d.core, err = New(Config{Window: d.window, Random: d.random.Uint64, Edges: len(d.edges), Datagrams: d.tickets, Memory: d.memory, Lease: d.leases, Transient: d.transient, Priority: d.priority}, state, d.stored)
	}
	if err != nil {
		d.t.Fatal(err)
	}
	d.core.RestoreVoucher(d.voucher, steady.Start{Boot: steady.Boot{1}, Uptime: d.now}, nil) // its time 0 is earlier, which only shortens the term
	if d.conn, d.conns = 0, map[int]int{}; d.ticket.End > 0 {
		d.core.SetTicket(d.now, d.ticket)
	}
	d.step()
}

func (d *device) add(topic string, payload string) {
	w := Write{Write: wire.Write{Topic: []byte(topic), Payload: []byte(payload)}, Ref: payload}
	w.Checksum = wire.Checksum(w.Topic, w.Payload)
	d.core.Add(w)
	d.unsaved = append(d.unsaved, w)
}

func (d *device) write(payloads ...string) {
	for _, p := range payloads {
		d.add("t", p)
	}
	d.step()
}

func numbered(prefix string, n int) (payloads []string) {
	for i := range n {
		payloads = append(payloads, fmt.Sprint(prefix, i+1))
	}
	return payloads
}

func (d *device) step() {
	for _, f := range d.core.Finished(nil) {
		d.outcomes = append(d.outcomes, f)
		if d.onFinish != nil {
			d.onFinish(f)
		}
	}
	for action, edge := d.core.Link(d.now); action != route.Stay; action, edge = d.core.Link(d.now) {
		if action == route.Knock {
			d.knock(edge)
		} else if conn, exists := d.conns[edge]; exists == (action == route.Dial) {
			d.t.Fatalf("%s: action %d at edge %d, with the connections %v", d.name, action, edge, d.conns)
		} else if delete(d.conns, edge); !exists {
			d.dial(edge)
		} else if conn == d.conn {
			d.conn = 0
		}
	}
	effects := d.core.Poll(d.now, nil)
	if effects.Save || len(d.unsaved) > 0 {
		state := d.core.State()
		d.stored, d.unsaved, d.saved = append(d.stored, d.unsaved...)[effects.Remove:], nil, state.Append(nil)
		d.memory, d.voucher = d.core.Memory(), d.core.AppendVoucher(nil, steady.Start{Boot: steady.Boot{1}}, d.now)
	}
	for path, frame := range effects.Each {
		d.sendOn(path, frame)
	}
	if at := d.core.Deadline(); at <= d.now {
		d.t.Fatalf("%s: at %v the deadline is %v, so its host would spin", d.name, d.now, at)
	} else if at < d.alarm || d.alarm <= d.now {
		d.alarm = at
		d.after(at-d.now, func() {
			if d.alarm == at {
				d.step()
			}
		})
	}
}

func (d *device) knock(edge int) {
	if !d.edges[edge].dead {
		d.after(100*ms, func() {
			d.core.Knocked(d.now)
			d.step()
		})
	}
}

func (d *device) linkUp() {
	d.conn, d.conns = 0, map[int]int{}
	d.core.LinkUp(d.now)
	d.step()
}

func (d *device) wantOutcomes(want ...Status) {
	d.t.Helper()
	var got []Status
	for _, f := range d.outcomes {
		got = append(got, f.Status)
	}
	if !slices.Equal(got, want) {
		d.t.Fatalf("%s has outcomes %v, want %v", d.name, got, want)
	}
}

func times(n int, s Status) []Status { return slices.Repeat([]Status{s}, n) }

// wantOriginalReplies checks each acknowledgement against the stored record.
func (d *device) wantOriginalReplies() {
	d.t.Helper()
	records := map[string]wire.Record{}
	for _, r := range d.cluster.Records() {
		records[string(r.Payload)] = r
	}
	for _, f := range d.outcomes {
		r := records[string(f.Payload)]
		want := Outcome{Status: Acknowledged, Session: r.Session, Request: r.Request, Commit: r.Commit, Offset: r.Offset}
		if f.Status == Acknowledged && f.Outcome != want {
			d.t.Fatalf("%q was acknowledged with %+v, but is stored as %+v", f.Payload, f.Outcome, want)
		}
	}
}

func (d *device) messages() uint64 {
	s := d.core.Stats()
	return s.FramesSent + s.FramesReceived - s.Connects
}
