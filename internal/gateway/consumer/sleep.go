package consumer

import (
	"encoding/binary"
	"errors"
	"math"
	"slices"
	"time"

	"corvale.example/harrowgate/internal/gateway/listen"
	"corvale.example/harrowgate/internal/proto/seal"
	"corvale.example/harrowgate/internal/proto/wire"
)

// A gateway's consumer that has caught up closes its TLS connection, and its main track goes on in sealed
// datagrams. It then reads only when it has been woken. It returns to TLS for what datagrams do badly.
const (
	// It keeps an idle connection for idleStream, or for busyStream if it came there for many records.
	idleStream = 2 * time.Second
	busyStream = 20 * time.Second
	// busyRun records are many if it has not caught up in between for as long as runGap. A handshake costs about as many bytes.
	busyRun = 12
	runGap  = time.Second
	// The pause between two requests for a ticket doubles from leastTicketPause, ticketDoubling times.
	leastTicketPause = time.Second
	ticketDoubling   = 12
	// A gateway that is woken by its writes leaves a read to the next write after so many failures.
	wakeFailures = 8
	// seekPause lies between its dials while no edge answers at all.
	seekPause = time.Minute
	// unknown is a reason to read whatever the place is.
	unknown = wire.Commit(math.MaxUint64)
)

// ErrAsleep is why a consumer closes a connection that it no longer needs. It is no failure.
var ErrAsleep = errors.New("the consumer waits without a connection")

type sleeper struct {
	*listen.Listener
	news listen.News // that the track has yet to act on

	needsStream bool          // until TLS has answered, or failed
	onStream    bool          // it has dialled since
	writtenAt   int           // the edge that has answered a write since the last dial, or -1
	doubtsUDP   bool          // a write has gone by TLS, and no datagram has come since
	spareUntil  time.Duration // see spareHandshakes
	run         int           // see busyRun
	runAt       time.Duration
	quietSince  time.Duration // when its owner was last given a batch

	greeting      wire.Greeting // of the present TLS connection
	askAt, dialAt time.Duration // it asks for no ticket before then, and dials for none
	asks          int
	borrowed      uint32 // the end of the last ticket that it was lent
}

func newSleeper(c *Config) *sleeper {
	if c.Wake.Way == 0 || c.Group.Count != 0 || c.Replica != 0 || c.Claim.Share.Count != 0 {
		return nil
	}
	wake := c.Wake
	wake.Edges, wake.Prefix, wake.Random = c.Edges, c.Prefix, c.Random
	wake.Short = c.Thrifty && c.KeepAlive > lookoutAbove && c.Since == 0
	return &sleeper{Listener: listen.New(wake), writtenAt: -1}
}

// TakeTicket takes a Ticket frame of the main connection, with the keys that the connection exports.
func (c *Core) TakeTicket(now time.Duration, frame wire.Frame, keys *seal.Keys) {
	var m wire.Ticket
	s, wake := c.tracks[0].sleeper, &c.tracks[0].config.Wake
	if s == nil || m.Decode(frame.Body()) != nil {
		return
	}
	if pass, err := seal.NewPass(wake.Epoch+uint32(now/time.Second), &s.greeting, &m, keys, wake.Secret); err == nil {
		s.SetPass(now, pass)
	}
}

// Lend offers a ticket of the same certificate, which spares a handshake.
func (c *Core) Lend(now time.Duration, pass *seal.Pass) {
	if s := c.tracks[0].sleeper; s != nil && pass.End != s.borrowed && s.TicketWanted(now) <= now {
		s.borrowed = pass.End
		s.SetPass(now, *pass)
	}
}

// Wrote gives the wire.Answer.Newest of one of the gateway's writes, and the edge that answered it, or -1 if the consumer does not know that one.
func (c *Core) Wrote(newest wire.Commit, edge int, byTLS bool) {
	if s := c.tracks[0].sleeper; s != nil && (newest != 0 || c.tracks[0].config.Wake.Way == listen.ByWrites) {
		if edge >= 0 {
			s.Works(edge)
			s.writtenAt = edge
		}
		s.doubtsUDP = byTLS && c.tracks[0].config.Wake.Way == listen.ByWrites
		if newest == 0 {
			newest = unknown
		}
		if l := c.tracks[0]; newest > max(s.news.Newest, l.at.After) {
			s.news.Newest = newest
			s.Check(l.now) // no edge has woken it, so they may have restarted
		}
	}
}

// ReceiveDatagram is listen.Listener.Receive.
func (c *Core) ReceiveDatagram(now time.Duration, line int, datagram []byte) {
	l := c.tracks[0]
	s := l.sleeper
	r := s.Receive(now, line, datagram)
	if r.Newest > max(s.news.Newest, l.at.After) {
		s.news = listen.News{Newest: r.Newest, Seen: r.Seen || s.news.Seen}
	}
	s.doubtsUDP = s.doubtsUDP && r.Frame == nil
	if r.Frame == nil || !l.sealed || r.Brought != nil && !l.adopt(now, r.Frame, *r.Brought) {
		return
	}
	if r.Frame.Type() == wire.TypeTooLarge && l.expected != 0 {
		s.needsStream = true
	}
	if r.Frame.Type() == wire.TypeDelivery {
		l.askedAt = r.SentAt // a record's life counts from this copy of the fetch
	}
	failures, batches := l.failures, len(l.batches)
	if l.receive(now, slices.Clone(r.Frame)); l.failures > failures {
		s.MoveOn()
	}
	if len(l.batches) > batches {
		s.countRun(now, &l.batches[batches])
	}
}

// awaitsFrom returns the place from which a record may be brought to the track, or zero if it must ask for its next.
func (l *track) awaitsFrom() wire.Place {
	var next wire.Fetch
	if l.at.Ask(&next); !l.sealed || !l.served || !l.atEnd || l.expected != 0 || next.Onward || l.suspects || l.rewound {
		return wire.Place{}
	}
	return l.at.Place
}

// adopt makes a Delivery that an edge has brought the answer to the track's next fetch, if it was read from the same place.
func (l *track) adopt(now time.Duration, delivery wire.Frame, from wire.Place) bool {
	if !l.wantsRecords() || l.awaitsFrom() != from {
		return false
	}
	l.expected, l.awaited = l.newID(), now
	l.allowed = l.expected
	binary.LittleEndian.PutUint64(delivery.Body(), l.expected)
	return true
}

// Leave is listen.Listener.Leave.
func (c *Core) Leave() []listen.Action {
	if s := c.tracks[0].sleeper; s != nil {
		return s.Leave()
	}
	return nil
}

// LineClosed is listen.Listener.Closed.
func (c *Core) LineClosed(now time.Duration, line int) { c.tracks[0].sleeper.Closed(now, line) }

func (s *sleeper) countRun(now time.Duration, b *Batch) {
	if now > s.runAt {
		s.run = 0
	}
	if s.run, s.runAt = s.run+int(b.Count), Never; b.CaughtUp {
		s.runAt = now + runGap
	}
	s.needsStream, s.asks = s.needsStream || s.run >= busyRun, 0
}

// heardStream follows each frame of the TLS connection.
func (s *sleeper) heardStream(now time.Duration, frame wire.Frame) {
	switch frame.Type() {
	case wire.TypeGreeting:
		_ = s.greeting.Decode(frame.Body()) // the track meets any error
		s.askAt = now
		s.Greeted(now)
	case wire.TypeDelivery, wire.TypePositioned:
		s.needsStream = false
	}
}

// poll is track.poll for the main track of a gateway.
func (s *sleeper) poll(now time.Duration, l *track) (effects Effects, deadline time.Duration) {
	l.now = now
	if pass := s.Pass(); pass != nil && (l.config.Cluster != nil && pass.Cluster != *l.config.Cluster || l.err != nil && !l.busy()) {
		s.DropPass()
	}
	s.wake(l)
	deadline = min(s.keepAlive(l), s.renew(l))
	s.choose(l)
	s.spareHandshakes(l)
	effects, due := l.poll(now)
	if l.unsealed != nil { // the track has just timed out
		due = now
	}
	switch {
	case !effects.Dial:
	case l.config.Wake.Way == listen.ByWrites && s.writtenAt >= 0: // it has no registrations that would tell it of another
		effects.Prefers, effects.Edge, s.writtenAt = true, s.writtenAt, -1
	case s.Usable(now):
		effects.Prefers, effects.Edge = !s.onStream && l.failures == 0, s.Edge()
	}
	s.onStream = l.connected && !l.sealed
	if !l.sealed || l.expected == 0 {
		s.End(listen.Collect)
	}
	if !l.sealed || l.sentOperation() == nil {
		s.End(listen.Position)
	}
	// A busy connection would be woken again and again, and notices a frozen edge by itself once it is brisk.
	ready := l.atEnd && l.err == nil && s.news.Newest == 0 && !l.brisk()
	if s.Await(0, wire.Place{}); ready || s.seeks(l) {
		s.Await(max(l.at.After, 1), l.awaitsFrom())
	}
	deadline = min(deadline, due, s.leaveAt(l), s.dialDue(l))
	effects.Sealed, due = s.Poll(now)
	if l.sealed && !s.canStay(l) {
		due = now
	}
	return effects, min(deadline, due)
}

// seeks reports whether the track has a ticket, and neither a connection nor an edge that has answered a datagram.
func (s *sleeper) seeks(l *track) bool {
	return l.busy() && !l.greeted && l.config.Wake.Way != listen.ByWrites && s.Pass() != nil && !s.Usable(l.now)
}

// spareHandshakes has a track that seeks an edge dial only now and then, to learn what is wrong. Or else a
// whole fleet would make handshakes as soon as its edges were back.
func (s *sleeper) spareHandshakes(l *track) {
	switch seeks := s.seeks(l) && !s.needsStream && s.TicketWanted(l.now) > l.now; {
	case !seeks:
		if l.resume == s.spareUntil {
			l.resume = min(l.resume, l.now)
		}
		s.spareUntil = 0
	case s.spareUntil == 0:
		s.spareUntil = l.now + 2*s.Patience()
		l.resume = max(l.resume, s.spareUntil)
	case l.connected:
		s.spareUntil = l.now + seekPause - l.upTo(seekPause/2)
	default:
		l.resume = max(l.resume, s.spareUntil)
	}
}

// wake has the track read, if it has been told of a record.
func (s *sleeper) wake(l *track) {
	switch waits := !l.sealed && l.awaited > l.now; {
	case s.news.Newest <= l.at.After:
	case l.expected == 0, waits && !s.news.Seen:
		l.expected, l.atEnd = 0, false
	default:
		l.awaited = min(l.awaited, l.now) // its edge has no more reason to hold the answer back
		return
	}
	s.news = listen.News{}
}

// keepAlive sees to it that the owner of a sleeping track gets a batch in each Config.KeepAlive.
func (s *sleeper) keepAlive(l *track) (deadline time.Duration) {
	if !l.sealed || !l.atEnd || l.err != nil {
		return Never
	}
	if due := max(s.quietSince, l.answered) + l.config.KeepAlive; l.now < due {
		return due
	}
	if s.quietSince = l.now; !l.config.Thrifty {
		l.atEnd = false
	} else if len(l.batches) == 0 {
		m := wire.Delivery{Result: wire.OK, Through: l.at.After, View: l.at.View, Accepted: l.at.Accepted}
		l.batches = append(l.batches, Batch{Delivery: m, After: l.at.After, follows: l.at.View, Cluster: *l.config.Cluster, arrived: l.now})
	}
	return l.now + l.config.KeepAlive
}

// renew gets a ticket when one is wanted.
func (s *sleeper) renew(l *track) (deadline time.Duration) {
	wanted, pause := s.TicketWanted(l.now), leastTicketPause<<min(s.asks, ticketDoubling)
	switch {
	case !l.started || l.err != nil:
	case l.sealed && l.config.Wake.Way != listen.ByWrites:
		if due := max(wanted, s.dialAt); l.now < due {
			return due
		}
		s.needsStream, s.dialAt, s.asks = true, l.now+pause, s.asks+1
	case l.greeted && !l.sealed && max(s.greeting.Format, l.formatByPlace()) >= wire.Format5:
		if due := max(wanted, s.askAt); l.now < due {
			return due
		}
		l.effects.Frames = append(l.effects.Frames, wire.AppendEmpty(nil, wire.TypeAskTicket))
		s.askAt, s.asks = l.now+max(pause, l.patience()), s.asks+1
		return s.askAt
	}
	return Never
}

// formatByPlace shows that the cluster has turned to format 5 since its greeting.
func (l *track) formatByPlace() wire.Format {
	if l.at.View != 0 {
		return wire.Format5
	}
	return 0
}

// choose moves the track between TLS and datagrams.
func (s *sleeper) choose(l *track) {
	if errors.Is(l.unsealed, ErrSilent) {
		s.needsStream = true // UDP may be blocked, and TLS can say what is wrong
		s.Check(l.now)
	}
	if l.now >= s.dialDue(l) {
		s.needsStream = true
	}
	if l.unsealed = nil; s.onStream && !l.connected {
		s.needsStream = false
	}
	byWrites := l.config.Wake.Way == listen.ByWrites
	switch {
	case l.sealed && !s.canStay(l):
		l.forgetConnection()
	case l.sealed:
	case byWrites && l.served && l.failures >= wakeFailures && len(l.operations) == 0 && !l.connected:
		l.seal(nil)
		l.atEnd, l.failures, l.timeouts, s.needsStream = true, 0, 0, false
	case !s.canSeal(l):
	case !l.greeted:
		l.seal(ErrAsleep)
	case l.now >= s.leaveAt(l) && l.awaited > l.now && len(l.operations) == 0:
		l.seal(ErrAsleep)
		l.atEnd, s.run = true, 0
	case l.now >= s.leaveAt(l):
		l.seal(ErrSilent)
	}
}

// dialDue returns when a read gives up datagrams that are in doubt. Others get longer, or else a whole fleet would dial in each election.
func (s *sleeper) dialDue(l *track) time.Duration {
	if !s.doubtsUDP || !l.sealed || l.expected == 0 {
		return Never
	}
	return l.awaited + s.Patience()
}

func (s *sleeper) canSeal(l *track) bool {
	needsStream := func(op *Operation) bool { return op.Op != wire.PositionOpen && op.Op != wire.PositionAdvance }
	return !s.needsStream && s.Usable(l.now) && !slices.ContainsFunc(l.operations, needsStream)
}

// canStay reports whether a sealed track has no need of TLS. One with a short keep-alive has come only to get past a frozen edge.
func (s *sleeper) canStay(l *track) bool {
	if idle := l.atEnd && len(l.operations) == 0; idle && l.config.KeepAlive <= lookoutAbove || idle && l.config.Wake.Way == listen.ByWrites {
		return l.config.KeepAlive > lookoutAbove
	}
	return s.canSeal(l)
}

// leaveAt returns when the track leaves its TLS connection: because that is idle, or because its answer is late.
func (s *sleeper) leaveAt(l *track) time.Duration {
	if l.sealed || !l.greeted || !s.canSeal(l) {
		return Never
	}
	due := Never
	if op := l.sentOperation(); op != nil {
		due = max(op.sentAt, l.heard) + 2*s.Patience()
	}
	switch {
	case l.expected == 0 || l.expected > l.allowed:
	case l.awaited <= l.now || len(l.operations) > 0 || l.config.KeepAlive <= lookoutAbove:
		due = min(due, l.awaited+2*s.Patience())
	case s.run >= busyRun && l.config.Wake.Way != listen.ByWrites:
		due = l.heard + busyStream
	default:
		due = l.heard + idleStream
	}
	return due
}

// seal has the track go on in datagrams. It closes any TLS connection, for a reason.
func (l *track) seal(why error) {
	if l.connected {
		l.effects = Effects{HangUp: why}
	}
	l.forgetConnection()
	l.connected, l.greeted, l.sealed, l.origin = true, true, true, l.at.After
	if pass := l.sleeper.Pass(); pass != nil {
		l.config.Cluster = new(pass.Cluster)
		l.config.met.add(pass.Cluster)
	}
}

// sendSealed is send for a track that is sealed.
func (l *track) sendSealed(m wire.Message) {
	switch m := m.(type) {
	case *wire.Fetch:
		l.sleeper.Fetch(m)
	case *wire.Position:
		l.sleeper.Operate(m)
	}
}
