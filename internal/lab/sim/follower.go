package sim

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"sort"
	"strings"
	"time"

	"corvale.example/harrowgate/internal/edge"
	"corvale.example/harrowgate/internal/edge/reads"
	"corvale.example/harrowgate/internal/gateway/consumer"
	"corvale.example/harrowgate/internal/proto/wire"
	"corvale.example/harrowgate/internal/replica/vsr"
)

// A follower is an application on the client's real consumer logic. It keeps its
// position across restarts, and most keep a named one too.
type follower struct {
	w        *World
	identity edge.Identity
	config   consumer.Config
	position wire.Commit // it has every record through here
	place    wire.Place  // that position, as its cursor
	agreed   agreement
	named    wire.Commit // as the cluster last confirmed
	lastTime int64
	highest  wire.Commit   // position, ever
	deleting bool          // it has asked to delete its named position, and has no answer
	robbed   bool          // a twin has deleted that position, and it may yet be told so
	deleted  wire.Commit   // where the log last deleted that position
	unplaced bool          // the position has been deleted, and not yet made anew
	outrun   bool          // it has been truncated, and has taken no batch since
	exposed  wire.Commit   // through here its records have been without that position's protection
	twin     *follower     // see startTwin; nil until there has been one
	ended    time.Duration // of a twin: when it had made the position anew

	// Of its present run.
	proc      *process
	core      *consumer.Core
	conns     [consumer.Connections]*connection
	dialled   [consumer.Connections]*edgeHost
	wake      time.Duration
	started   time.Duration
	asked     map[uint64]time.Duration // when each fetch was sent
	commit    *consumer.Operation
	busyUntil time.Duration // it takes no batch before then
	caughtUp  bool
	from      wire.Commit // it reads after here, or further on
	placed    bool        // it began after a position of its own, or has taken a batch
}

// newFollower gives the first every topic, so that retention can make room.
func newFollower(w *World, i int) *follower {
	f := &follower{w: w, identity: edge.Identity{Name: fmt.Sprint("consumer", i), Role: edge.Consumer, Speaks: wire.LatestFormat}}
	f.config = consumer.Config{
		Prefix: []string{"", "a/", "a/0", "b/"}[i%4], KeepAlive: pick(w.rand, 100*ms, 500*ms, 3*time.Second, 15*time.Second),
		MaxBytes: pick[uint32](w.rand, 0, 0, 1, 600), Edges: len(w.edges), Rejected: errors.New("rejected"), Random: w.rand.Uint64,
		StretchBytes: pick(w.rand, 0, 200, 1500),
	}
	named := i < 2
	if w.plan.Strays > 0 {
		f.config.Prefix, named = strayFollowers[i].prefix, strayFollowers[i].named
		if i > 0 {
			f.busyUntil = w.upTo(w.plan.Length + time.Second)
		}
	}
	if named {
		f.config.Name, f.config.SkipReleased = f.identity.Name, w.chance(0.3)
	}
	if i == 1 && w.plan.Strays > 0 && w.chance(0.5) {
		f.becomeLateGateway()
	}
	if i > 0 && w.chance(0.2) {
		f.config.Replica = uint8(1 + w.rand.IntN(w.lastingReplicas()))
	}
	f.start()
	return f
}

func (f *follower) start() {
	w, config := f.w, f.config
	config.SetStart(f.place.At(f.position))
	if config.Name != "" && w.chance(0.3) {
		config.SetStart(wire.Place{}) // and it goes on from the named position
	}
	if f.agreed.byName = config.Name != "" && config.After == 0; config.After == 0 || config.SkipReleased {
		f.agreed.from = 0
	}
	f.from = cmp.Or(config.After, f.named)
	f.proc, f.core, f.commit = w.spawn(), consumer.New(config), nil
	f.wake, f.started, f.asked, f.caughtUp = consumer.Never, w.now, map[uint64]time.Duration{}, false
	f.placed = config.After > 0
	if f.deleting {
		f.commit = &consumer.Operation{Op: wire.PositionDelete}
		f.core.Operate(f.commit)
	} else {
		f.core.Start()
	}
	if (f.config.Prefix == "" || f.identity.Role == edge.Gateway) && w.now < f.busyUntil && w.plan.Strays > 0 {
		f.proc.after(f.busyUntil-w.now, f.restart) // it has yet to turn up
		return
	}
	f.proc.every(pick(w.rand, 50*ms, 150*ms, 500*ms), f.tick)
	f.proc.after(0, f.drive)
}

func (f *follower) restart() {
	f.proc.dead = true
	for track := range f.conns {
		f.hangUp(track)
	}
	f.start()
}

// deletePosition retires the named position, and then makes it anew.
func (f *follower) deletePosition() {
	if f.config.Name != "" {
		f.deleting = true
		f.exposeNow()
		f.restart()
	}
}

// expose notes that records through a commit number may be released though the follower has not read them.
func (f *follower) expose(through wire.Commit) { f.exposed = max(f.exposed, through) }

func (f *follower) exposeNow() {
	_, commit := f.w.oracle.reference.Applied()
	f.expose(commit + 1)
}

// mayHaveMissed reports whether the follower has yet to read past such records.
func (f *follower) mayHaveMissed() bool { return f.from < f.exposed }

// lostPosition checks an entry that has deleted the named position.
func (f *follower) lostPosition(e vsr.Entry) {
	f.w.count("position deleted", 1)
	if !f.deleting && (f.twin == nil || !f.twin.deleting) {
		f.w.failf("op %d deleted the position of %s, which had been made after its delete was answered", e.Op, f.identity.Name)
	}
	f.robbed, f.unplaced, f.deleted = f.robbed || !f.deleting, true, e.First()
}

// deletedLate reports whether err tells of the delete of a twin that lived in this run.
// The oracle does not see one that shares an entry with the position's making.
func (f *follower) deletedLate(err error) bool {
	return err != nil && strings.HasSuffix(err.Error(), "it has been deleted") &&
		(f.robbed || f.twin != nil && (!f.twin.proc.dead || f.twin.ended >= f.started))
}

func (w *World) follower(name string) *follower {
	return w.consumers[slices.IndexFunc(w.consumers, func(f *follower) bool { return f.config.Name == name })]
}

func (f *follower) hangUp(track int) {
	if f.conns[track] != nil {
		f.conns[track].hangUp()
		f.conns[track] = nil
	}
}

func (f *follower) tick() {
	if op := f.commit; op != nil && op.Done {
		if op.Op == wire.PositionDelete && op.Err == nil || f.mayHaveMissed() && errors.Is(op.Err, consumer.ErrTruncated) || f.deletedLate(op.Err) {
			f.deleting, f.named = false, 0
			f.restart()
			return
		}
		if f.w.excusesDamage(op.Err) {
			f.restart()
			return
		}
		if op.Err != nil {
			f.w.failf("%s cannot store position %d: %v", f.identity.Name, op.Commit, op.Err)
		}
		if f.commit = nil; op.Deferred {
			f.w.count("consumer: commit deferred", 1)
		} else {
			f.named = max(f.named, op.Commit)
		}
	}
	if f.config.Name != "" && f.commit == nil && f.position > f.named {
		f.commit = &consumer.Operation{Op: wire.PositionAdvance, Commit: f.position, Optional: f.position%4 != 0}
		f.core.Operate(f.commit)
	}
	if !f.w.healed && f.w.chance(0.05) {
		f.busyUntil = f.w.now + f.w.while()
	}
	f.drive()
}

// drive takes what has come, and then does the host's duty.
func (f *follower) drive() {
	w, now := f.w, f.proc.Now()
	for w.now >= f.busyUntil {
		batch, ok, err := f.core.Take(now)
		if errors.Is(err, consumer.ErrTruncated) && (f.config.Name == "" || f.mayHaveMissed() && !f.config.SkipReleased) {
			w.count("consumer: truncated", 1)
			f.position, f.lastTime, f.deleting = 0, 0, f.config.Name != ""
			// A limit that outruns each new position must be skipped, as the manual says.
			f.config.SkipReleased = f.config.SkipReleased || f.deleting && f.outrun && w.healed
			f.outrun = true
			f.restart()
			return
		}
		if w.excusesDamage(err) {
			f.restart()
			return
		}
		if f.deletedLate(err) {
			f.robbed, f.named = false, 0
			f.restart()
			return
		}
		if err != nil {
			w.failf("%s, which has read through %d, was told: %v", f.identity.Name, f.position, err)
		}
		if !ok {
			break
		}
		f.take(&batch)
	}

	effects, deadline := f.core.Poll(now)
	for track := range effects {
		f.perform(track, &effects[track])
	}
	if deadline < f.wake {
		f.wake = deadline
		f.proc.after(max(deadline-now, ms), func() {
			if f.wake == deadline {
				f.wake = consumer.Never
				f.drive()
			}
		})
	}
}

func (f *follower) perform(track int, effects *consumer.Effects) {
	w := f.w
	if effects.HangUp != nil {
		w.count("consumer: left an edge", 1)
		if errors.Is(effects.HangUp, consumer.ErrSlow) {
			w.count("consumer: took a stretch from a slow edge", 1)
		}
		f.hangUp(track)
	}
	if effects.Dial {
		watched := track == 0 && !f.deleting
		if watched {
			f.agreed.dialled = w.oracle.settledOp()
		}
		f.conns[track] = w.connectTo(f.nextEdge(track), f.proc, f.identity, func(frame wire.Frame) {
			if watched {
				f.heard(frame)
			}
			if frame.Type() == wire.TypePong && f.conns[track].holed {
				return // which would show that nothing is lost
			}
			if frame.Type() == wire.TypeGreeting {
				f.core.Arriving(f.proc.Now(), track) // as a real host reports the handshake, which allows pings
			}
			f.core.Receive(f.proc.Now(), track, frame)
			f.drive()
		}, func() {
			f.conns[track] = nil
			f.core.Closed(f.proc.Now(), track)
			f.drive()
		})
	}
	for _, frame := range effects.Frames {
		var m wire.Fetch
		if frame := wire.Frame(frame); frame.Type() == wire.TypeFetch && m.Decode(frame.Body()) == nil {
			switch {
			case track == consumer.Lookout:
				w.count("consumer: kept a lookout", 1)
			case m.Until == 0:
				f.asked[m.ID>>32] = w.now
				f.agreed.sent(&m)
			default:
				w.count("consumer: fetched a stretch", 1)
				if track == 0 {
					f.agreed.sent(&m) // its agreement to skip may go with a stretch
				}
			}
		}
		conn := f.conns[track]
		conn.send(frame)
		if f.deleting && !w.healed { // copies of it come much later
			for range 2 {
				w.self.after(2*w.while(), func() { conn.send(frame) })
			}
		}
	}
}

// nextEdge draws an edge. The real client takes them in turn, and so never tries one that is cut off twice running.
func (f *follower) nextEdge(track int) *edgeHost {
	edges := f.w.edges
	i := f.w.rand.IntN(len(edges))
	if again := edges[i] == f.dialled[track]; again && edges[i] == f.w.enduring.cutEdge {
		i = (i + 1) % len(edges)
	}
	f.dialled[track] = edges[i]
	return edges[i]
}

// take checks a batch against the history.
func (f *follower) take(b *consumer.Batch) {
	w, name := f.w, f.identity.Name
	if b.After > f.position {
		if f.position > 0 && (f.placed || f.position >= f.exposed) {
			w.failf("%s has read through %d, and was next given what follows %d", name, f.position, b.After)
		}
		w.oracle.requireRead(name, f.config.Prefix, f.highest, b.After)
	}
	f.placed, f.outrun = true, false
	var r wire.Record
	for data := b.Data; len(data) > 0; {
		data, _ = r.NextStamped(data)
		if r.Commit > f.position && time.Duration(f.lastTime-r.Time) > w.oracle.dateMayFall() && w.jumped == 0 {
			w.failf("record %d has time %d, after one with time %d", r.Commit, r.Time, f.lastTime)
		}
		f.lastTime = max(f.lastTime, r.Time)
		if view := w.oracle.reference.Views().At(r.Commit); view.Earlier == (b.RecordsView() != 0) || !view.Earlier && b.RecordsView() != view.ID {
			w.failf("record %d came with view %x, and is of %+v", r.Commit, b.RecordsView(), view)
		}
		if w.controlRoom.has(r.Commit) {
			continue
		}
		if wr := w.oracle.writes[binary.LittleEndian.Uint32(r.Payload)]; r.Tag != wr.loggedTag {
			w.failf("record %d has tag %d, and its write had %d", r.Commit, r.Tag, wr.loggedTag)
		}
	}
	for _, wr := range w.oracle.read(-1, &wire.Fetch{After: b.After, Prefix: []byte(f.config.Prefix)}, &b.Delivery, b.Released) {
		f.passed(wr)
		if f.position > 0 {
			w.count("consumer: went on past released records", 1)
		}
	}

	if b.CaughtUp {
		w.count("consumer: caught up", 1)
		f.caughtUp = true
		if want := w.oracle.recordsBefore(max(f.started, f.asked[b.ID>>32]-reads.MaxStale)); b.Through < want {
			w.failf("%s was told that it had caught up at %d, long after record %d was committed", name, b.Through, want)
		}
	}
	if b.Through >= f.position {
		f.position, f.place = b.Through, b.Place()
	}
	f.from = b.Through
	f.highest = max(f.highest, f.position)
}

// recordsBefore returns the last record that was committed before a time.
func (o *oracle) recordsBefore(at time.Duration) wire.Commit {
	if n := sort.Search(len(o.records), func(i int) bool { return o.records[i].at >= at }); n > 0 {
		return o.records[n-1].commit
	}
	return 0
}

func (f *follower) lacking() string {
	if want := f.w.oracle.lastRecord(); !f.caughtUp || f.position < want {
		return fmt.Sprintf("%s has read through %d of %d, and has caught up: %v", f.identity.Name, f.position, want, f.caughtUp)
	}
	if want := f.w.oracle.lastRecord(); f.config.Name != "" && !f.w.oracle.isStored(f.config.Prefix, f.w.oracle.positions[f.config.Name], f.named) {
		return fmt.Sprintf("the position of %s is not yet at %d", f.identity.Name, want)
	}
	return ""
}
