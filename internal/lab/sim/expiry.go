package sim

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"corvale.example/harrowgate/internal/edge"
	"corvale.example/harrowgate/internal/gateway"
	"corvale.example/harrowgate/internal/gateway/consumer"
	"corvale.example/harrowgate/internal/proto/wire"
)

const (
	// longLife outlasts any run, and is shorter than the jump that ends deadlines.
	longLife = 48 * time.Hour
	// judgingDoubt is how early an edge may call a command expired: the longest that it waits for a barrier.
	judgingDoubt = 2 * time.Second
)

// expiries is a run's writes with headers or an expiry, and those who listen for them.
type expiries struct {
	dice      *rand.Rand // nil if writes have neither; its own, so that it shifts no other draw
	lives     map[*write]*life
	listeners []*listener
}

// A life is what is known of one write's expiry.
type life struct {
	ends     time.Duration // the true time that its writer meant
	run      *process      // of its device, when it was queued
	logged   uint64        // as its record has it, once a reader has seen that
	noticeAt time.Duration // when a gateway first had an edge's notice, or 0
}

// addExpiries gives some writes headers or an expiry, and starts each kind of reader.
func (w *World) addExpiries(seed uint64) {
	w.expiries.dice = rand.New(rand.NewPCG(seed, 0x6578_7069_7279))
	w.addListener(edge.Gateway, wire.Format5)
	w.addListener(pick(w.expiries.dice, edge.Gateway, edge.Consumer), pick(w.expiries.dice, wire.Format4, wire.Format5))
}

// drawExtras gives a new write headers and a life, or not.
func (d *device) drawExtras(wr *write) {
	dice := d.w.expiries.dice
	if dice == nil {
		return
	}
	for range pick(dice, 0, 0, 1, 3) {
		wr.Headers = wr.Headers.Add(pick(dice, nil, []byte("n"), []byte("unit")), fmt.Append(nil, dice.IntN(1000)))
	}
	wr.Checksum = wr.Sum()
	// Only listeners expect to lack a record that has expired.
	if dice.IntN(2) == 0 && !slices.ContainsFunc(d.w.consumers, func(f *follower) bool { return f.identity.Role == edge.Gateway }) {
		d.expireIn(wr, pick(dice, 50*ms, 300*ms, time.Second, 3*time.Second, longLife))
	}
}

func (d *device) expireIn(wr *write, length time.Duration) {
	x := &d.w.expiries
	if x.lives == nil {
		x.lives = map[*write]*life{}
	}
	x.lives[wr] = &life{ends: d.w.now + length, run: d.proc}
}

// scheduleExpiry is the part of queue that deals with a write's life, if it has one.
func (d *device) scheduleExpiry(wr *write, queued, stored *gateway.Write) {
	if l := d.w.expiries.lives[wr]; l != nil {
		stored.ExpiresAt = d.timetable.Stored(d.now() + l.ends - d.w.now)
		d.timetable.Added(d.numbered)
		d.timetable.ScheduleExpiry(queued, d.numbered, stored.ExpiresAt)
	}
}

// checkExtras holds a record's headers and expiry against its write.
func (o *oracle) checkExtras(wr *write, r *wire.Record) {
	w, l := o.w, o.w.expiries.lives[wr]
	if !bytes.Equal(r.Headers, wr.Headers) || (r.Expiry != 0) != (l != nil) || l != nil && l.logged != 0 && r.Expiry != l.logged {
		w.failf("record %d has the headers %q and the expiry %d, and its write had %q and %+v", r.Commit, r.Headers, r.Expiry, wr.Headers, l)
	}
	if l == nil || l.logged != 0 {
		return
	}
	l.logged = r.Expiry
	// Only a restart or a clock that jumps can take more from a life than the delay of a pong.
	if lost := l.ends - o.trueTimeOf(r.Expiry); lost > time.Minute+wr.device.jumped && wr.device.proc == l.run && !o.stepped {
		w.failf("record %d expires %v before its writer meant it to", r.Commit, lost)
	}
}

// mayOutlive returns how long after its true end a write's payload may be handed over.
func (o *oracle) mayOutlive(wr *write) time.Duration {
	w := o.w
	// A peer's count is read a message's delay late. A monotonic clock that jumps adds as much to the stamps that are set by it.
	slack := w.plan.Peers.Delay + 2*ms + w.jumped + wr.device.jumped
	if o.lostCounts > 0 {
		slack += o.setBack // across a total outage the cluster trusts most wall clocks
	}
	return slack
}

// A listener reads a prefix without a name, on the client's real logic, and checks what it is handed.
type listener struct {
	w         *World
	identity  edge.Identity
	keepAlive time.Duration
	position  wire.Commit
	notices   int
	payloads  int

	proc      *process
	core      *consumer.Core
	conns     [consumer.Connections]*connection
	busyUntil time.Duration // it takes no batch before then
}

const listenedPrefix = "a/"

func (w *World) addListener(role edge.Role, speaks wire.Format) *listener {
	l := &listener{w: w, identity: edge.Identity{Name: fmt.Sprint("listener", len(w.expiries.listeners)), Role: role, Speaks: speaks}}
	l.keepAlive = pick(w.rand, 300*ms, 3*time.Second)
	if role == edge.Gateway {
		l.identity.Follow = []string{listenedPrefix}
	}
	w.expiries.listeners = append(w.expiries.listeners, l)
	l.start()
	return l
}

func (l *listener) start() {
	w := l.w
	l.proc = w.spawn()
	l.core = consumer.New(consumer.Config{
		Prefix: listenedPrefix, KeepAlive: l.keepAlive, MaxBytes: pick[uint32](w.rand, 0, 0, 300),
		Edges: len(w.edges), Rejected: errors.New("rejected"), Random: w.rand.Uint64, SkipReleased: true,
	})
	l.core.Start()
	l.position = 0
	l.proc.every(20*ms, func() {
		switch calm := w.healed || w.plan.FaultEvery == 0; {
		case calm:
		case w.chance(0.005): // it reads everything again
			l.stop()
			l.start()
			return
		case w.chance(0.02):
			l.busyUntil = w.now + w.while()
		}
		l.drive()
	})
}

func (l *listener) stop() {
	l.proc.dead = true
	for track := range l.conns {
		l.hangUp(track)
	}
}

func (l *listener) hangUp(track int) {
	if l.conns[track] != nil {
		l.conns[track].hangUp()
		l.conns[track] = nil
	}
}

func (l *listener) drive() {
	now := l.proc.Now()
	for l.w.now >= l.busyUntil {
		batch, ok, err := l.core.Take(now)
		if l.identity.Role != edge.Gateway && l.w.excusesDamage(err) {
			l.stop()
			l.start()
			return
		}
		if err != nil {
			l.w.failf("%s was told: %v", l.identity.Name, err)
		}
		if !ok {
			break
		}
		l.take(&batch, batch.SinceFetch(now))
	}
	effects, _ := l.core.Poll(now)
	for track, e := range effects {
		if e.HangUp != nil {
			l.hangUp(track)
		}
		if e.Dial {
			l.conns[track] = l.w.connect(l.proc, l.identity, func(frame wire.Frame) {
				l.core.Receive(l.proc.Now(), track, frame)
				l.drive()
			}, func() {
				l.conns[track] = nil
				l.core.Closed(l.proc.Now(), track)
			})
		}
		for _, frame := range e.Frames {
			l.conns[track].send(frame)
		}
	}
}

// take holds a batch against the history, at the moment at which it is handed over.
func (l *listener) take(b *consumer.Batch, sinceFetch time.Duration) {
	w, data := l.w, b.Data
	for _, wr := range w.oracle.between([]byte(listenedPrefix), b.After, b.Through) {
		var r wire.Record
		rest, _ := r.NextStamped(data)
		switch {
		case r.Commit == wr.commit && l.identity.Speaks < wire.Format5:
			data = rest
			l.takePlain(wr, &r, w.now-sinceFetch)
		case r.Commit == wr.commit:
			data = rest
			l.takeJudged(wr, &r, sinceFetch)
		case wr.read: // it may have been released
		case l.identity.Speaks < wire.Format5 && l.identity.Role == edge.Gateway:
			l.expired(wr)
			w.count("expiry: left out for an old gateway", 1)
		default:
			w.failf("%s was given no record %d", l.identity.Name, wr.commit)
		}
	}
	if len(data) > 0 {
		w.failf("%s was given a record after %d that did not take effect", l.identity.Name, b.After)
	}
	l.position = b.Through
}

// takePlain takes a record as a client of version 0.4.0 does. The promise ends at the edge, which had the fetch no sooner than it was sent.
func (l *listener) takePlain(wr *write, r *wire.Record, askedAt time.Duration) {
	if r.HasExtras() || !bytes.Equal(r.Payload, wr.Payload) {
		l.w.failf("%s, which knows no headers, was given record %d as %+v", l.identity.Name, r.Commit, r)
	}
	l.handed(wr, askedAt, askedAt)
}

func (l *listener) takeJudged(wr *write, r *wire.Record, sinceFetch time.Duration) {
	w, byEdge := l.w, r.Expired
	w.oracle.checkExtras(wr, r)
	r.Age(sinceFetch)
	if r.Expired {
		l.expired(wr)
	}
	life := w.expiries.lives[wr]
	switch {
	case r.Withheld() != (r.Expired && l.identity.Role == edge.Gateway), r.Withheld() != (len(r.Payload) == 0), !r.Withheld() && !bytes.Equal(r.Payload, wr.Payload):
		w.failf("%s was given record %d as %+v", l.identity.Name, r.Commit, r)
	case r.Withheld() && byEdge:
		w.count("expiry: notice from an edge", 1)
		if life.noticeAt == 0 {
			life.noticeAt = w.now
		}
	case r.Withheld():
		w.count("expiry: ran out in the client", 1)
	case r.Expired:
		w.count("expiry: marked for the back office", 1)
	case life != nil && l.identity.Role != edge.Gateway && w.now-sinceFetch > life.ends+w.oracle.mayOutlive(wr)+time.Minute:
		w.failf("%s was given record %d without a mark, %v after it expired", l.identity.Name, r.Commit, w.now-life.ends)
	default:
		l.handed(wr, w.now, w.now-sinceFetch)
	}
}

// handed notes that the listener had a payload at some time, in answer to a fetch that was sent at askedAt.
func (l *listener) handed(wr *write, at, askedAt time.Duration) {
	w, life := l.w, l.w.expiries.lives[wr]
	if l.payloads++; life == nil || l.identity.Role != edge.Gateway {
		return
	}
	w.count("expiry: handed over in time", 1)
	slack := w.oracle.mayOutlive(wr)
	if at > life.ends+slack {
		w.failf("%s was handed record %d, %v after it expired", l.identity.Name, wr.commit, at-life.ends)
	}
	if life.noticeAt != 0 && askedAt > life.noticeAt+judgingDoubt+slack {
		w.failf("%s was handed record %d, %v after an edge had called it expired", l.identity.Name, wr.commit, at-life.noticeAt)
	}
}

// expired notes that the listener was told that a record has expired, or went without it.
func (l *listener) expired(wr *write) {
	w, o, life := l.w, l.w.oracle, l.w.expiries.lives[wr]
	if l.notices++; life == nil {
		w.failf("%s lacks the payload of record %d, which has no expiry", l.identity.Name, wr.commit)
	}
	if !o.mayHaveExpired(wr) {
		w.failf("%s was told that record %d has expired, %v before its time", l.identity.Name, wr.commit, life.ends-w.now)
	}
}

// mayHaveExpired reports whether an edge may withhold a record. The expiry clock gains only by jumps of
// monotonic clocks, as checkClocks requires, and by wall clocks that are ahead in a total outage.
func (o *oracle) mayHaveExpired(wr *write) bool {
	life := o.w.expiries.lives[wr]
	if life == nil {
		return false
	}
	trusted := o.lostCounts == 0 || !o.stepped && o.blindGain == 0
	return !trusted || min(life.ends, o.trueTimeOf(life.logged))-o.w.now <= time.Minute+2*o.monotonicJump()
}

// trueTimeOf returns when the expiry clock shows a time, if no fault moves it.
func (o *oracle) trueTimeOf(expiry uint64) time.Duration {
	return wire.Milliseconds(expiry) - epoch
}

// finishListening requires that every listener gets past every record, expired or not, and then ends them.
func (w *World) finishListening() {
	w.await(w.readLimit()+3*time.Second, func() string {
		for _, l := range w.expiries.listeners {
			if want := w.oracle.lastRecord(); l.position < want {
				return fmt.Sprintf("%s has read through %d of %d", l.identity.Name, l.position, want)
			}
		}
		return ""
	})
	for _, l := range w.expiries.listeners {
		l.stop()
	}
}
