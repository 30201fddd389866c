package broker

import (
	"cmp"
	"slices"
	"sort"

	"corvale.example/harrowgate/internal/proto/wire"
	"corvale.example/harrowgate/internal/replica/vsr"
	"corvale.example/harrowgate/session"
)

// A Use says what logging a command would achieve, apart from storing its writes. The
// primary logs only what is of some use, and asks for more as its disk fills.
//
// A reader frees space, or gets a priority command, only after several steps: it connects,
// opens its position and reads. So each of those is rated by what its sender has yet to read.
type Use uint8

// The uses, least first.
const (
	// NoUse means that Peek answers the command as well as it can be answered without storing a write.
	NoUse Use = iota + 1
	// SomeUse means that the command may change something.
	SomeUse
	// Advances means that a consumer commits a position that holds a record, though not the oldest part of the log.
	Advances
	// Begins means that a consumer cannot go on until it has the answer. It may be the one that would free kept records.
	Begins
	// Delivers means that a gateway that has an unread record cannot go on until it has the answer.
	Delivers
	// Acknowledges means that a gateway says that it has read a record.
	Acknowledges
	// Unblocks means that a reader that holds the oldest part of the log cannot go on until it has the answer.
	Unblocks
	// Frees means that the command lets the oldest part of the log go.
	Frees
)

// An Appraisal is what one command is worth.
type Appraisal struct {
	Use Use
	// Passes is about how many bytes of log a command that Frees lets go.
	Passes int64
	// Optional is wire.Position.Optional.
	Optional bool
	// Strides says that an advance passes the last record of its prefix, or a long stretch
	// of log (the reach). Such advances are rare enough to be logged on a full disk.
	Strides bool
	// Behind is a position of its sender that holds a record, though not the oldest part of the log; or 0.
	Behind wire.Commit
	// Waning is the session of a submit that is no keep-alive, if a third of its lease has passed.
	Waning wire.SessionID
}

// Appraise appraises each command, and changes nothing. A position holds the oldest part
// of the log if it lies within about reach bytes of the oldest record that holds it.
func (b *Broker) Appraise(commands []byte, reach int64) (list []Appraisal) {
	near := b.bytesAt(b.heldFrom()) + reach
	for b.ahead.over(commands); b.next(); {
		cmd, a := &b.entry.Command, Appraisal{Use: SomeUse}
		var p wire.Position
		var c wire.Close
		switch {
		case b.entry.WellFormed:
			a = b.appraiseSubmit(near)
		case cmd.Kind == wire.KindFleet || cmd.Kind == wire.KindHandOver:
			a.Use = b.appraiseFleet()
		case cmd.Kind == wire.KindMQTTLease:
			a.Use = b.appraiseMQTTLease()
		case cmd.Kind == wire.KindKafka:
			a = appraiseKafka(b, near, reach)
		case cmd.Kind == wire.KindBarrier || cmd.Kind == wire.KindMQTTPositions || cmd.Kind == wire.KindMQTTRetained:
			a.Use = NoUse // the primary answers it without the log
		case cmd.Kind == wire.KindPosition && b.decodePosition(&p) == nil:
			a = b.appraisePosition(&p, near, reach)
			a.Optional = p.Optional && b.ownPosition(&p) != nil // any other's sender must learn why it fails
		case cmd.Kind == wire.KindClose && c.Decode(cmd.Body) == nil && c.Session <= wire.SessionID(b.entry.Commit) && !b.isLive(c.Session):
			a.Use = NoUse
		}
		list = append(list, a)
	}
	return list
}

func (b *Broker) appraiseSubmit(near int64) Appraisal {
	w, a := b.entry.Step, Appraisal{Use: NoUse}
	switch s := &w.Submit; {
	case s.MQTT == nil && b.needsRenewal():
		a.Use = SomeUse
	case s.MQTT == nil:
		id := s.Session
		if id == 0 {
			id = b.table.PeekRegister(b.entry.Commit, *w.Registration(new(session.Registration))).Session
		}
		if used, leased := b.table.LeaseUsed(w.Command.Key, id); leased && used >= b.limits.Current().Lease/3 {
			a.Waning = id
		}
	case !b.table.Frozen() && b.mqtt.StoresWill(b.entry.Format, s):
		a.Use = SomeUse
	case b.mqtt.RevisesOutbox(b.entry.Format, s):
		return b.appraiseOutbox(near)
	case len(s.Writes) == 0:
		if _, _, known := b.settleMQTT(); !known {
			return b.appraiseReader(near)
		}
	}
	return a
}

// appraiseOutbox rates a step of a delivery at QoS 2. Every record needs such steps, so they count as the advance that they lead to.
// A gateway's positions may be in another group.
func (b *Broker) appraiseOutbox(near int64) Appraisal {
	a := b.appraiseReader(near)
	switch {
	case a.Use == Unblocks:
		a.Use = Frees
	case b.entry.Command.Gateway:
		a.Use = Acknowledges
	}
	return a
}

// appraiseReader rates a step that the running command's credential must take before it can read.
func (b *Broker) appraiseReader(near int64) Appraisal {
	name := string(b.entry.Command.Name)
	if !b.entry.Command.Gateway {
		if b.holdsLog(name) {
			return Appraisal{Use: Unblocks}
		}
		return Appraisal{Use: Begins}
	}
	a := Appraisal{Use: b.appraiseHold(name)}
	for ref := range b.consumers.ofGateway(name) {
		switch c := b.consumers.at(ref); {
		case !b.holdsRecord(c) || c.standing == retired:
		case b.bytesAt(c.position) <= near:
			return Appraisal{Use: Unblocks}
		default:
			a.Use, a.Behind = max(a.Use, Delivers), min(cmp.Or(a.Behind, c.position), c.position)
		}
	}
	return a
}

// holdsLog reports whether a credential owns the position that has yet to pass the oldest record that holds the log.
func (b *Broker) holdsLog(owner string) bool {
	f := b.retention.sweep.done
	if f.topic == 0 {
		return false
	}
	c := b.consumers.slowestOf(b.topics.name(f.topic))
	return c != nil && c.owner == owner
}

// appraiseHold rates a gateway by the prefixes that it follows and has no position over.
func (b *Broker) appraiseHold(gateway string) Use {
	ref, use := b.follows.find(gateway), SomeUse
	if ref == 0 {
		return use
	}
	positions := b.consumers.scopesOf(gateway)
	for prefix := range b.follows.prefixes(ref) {
		switch {
		case slices.ContainsFunc(positions, func(position scope) bool { return position.coversAll(prefix) }):
		case prefix != "" && prefix == b.pin().Followed:
			return Unblocks
		case b.hasRecord([]byte(prefix)):
			use = Delivers
		}
	}
	return use
}

// holdsRecord reports whether a position has yet to pass a record that the sweep has seen.
func (b *Broker) holdsRecord(c *consumer) bool {
	return b.release.ledger.prefix([]byte(c.prefix)).newest > c.position
}

// hasRecord reports whether a prefix has a record that the sweep has seen and not released.
func (b *Broker) hasRecord(prefix []byte) bool { return b.release.ledger.prefix(prefix).oldest != none }

func (b *Broker) appraisePosition(p *wire.Position, near, reach int64) Appraisal {
	if b.entry.Format < wire.Format2 {
		return Appraisal{Use: Frees, Passes: int64(b.retained())} // any position holds the whole log
	}
	c := b.ownPosition(p)
	switch {
	case len(p.Name) == 0:
		return Appraisal{Use: NoUse} // see decodePosition
	case c == nil && b.namesPin(p):
		return Appraisal{Use: Unblocks}
	case c == nil:
		a := b.appraiseReader(near)
		if cmd := &b.entry.Command; cmd.Gateway && cmd.Denied == 0 && p.Op == wire.PositionOpen && b.hasRecord(p.Prefix) {
			a.Use = max(a.Use, Delivers)
		}
		return a
	case p.Op == wire.PositionAdvance && p.Commit != 0 && b.isSettled(c, p):
		return Appraisal{Use: NoUse}
	}
	a, isNear := Appraisal{Use: SomeUse}, b.bytesAt(c.position) <= near || b.wouldTakeOverPin(c)
	// Only the log can say for certain where a position is.
	asks := p.Op == wire.PositionOpen || p.Op == wire.PositionAdvance && p.Commit <= c.position
	switch {
	case asks && b.isSettled(c, p):
	case asks && isNear:
		return Appraisal{Use: Unblocks}
	case asks:
		a.Use = b.appraiseReader(near).Use
	case !b.holdsRecord(c):
	case isNear:
		return Appraisal{Use: Frees, Passes: b.passes(c, p), Strides: b.catchesUp(c, p)}
	case c.gateway != "":
		a.Use = Acknowledges
	case p.Op == wire.PositionAdvance:
		a.Use, a.Strides = Advances, b.catchesUp(c, p) || b.passes(c, p) >= reach
	}
	if b.holdsRecord(c) {
		a.Behind = c.position
	}
	return a
}

// wouldTakeOverPin reports whether using a retired position could free the log from its gateway's hold, or from
// another of that gateway's positions. The sweep may have retired it for another topic, though it is in use.
func (b *Broker) wouldTakeOverPin(c *consumer) bool {
	topic := b.retention.sweep.done.topic
	return c.standing == retired && topic != 0 && c.scope().covers(b.topics.name(topic)) && (b.holdsLog(c.owner) || b.pin().Followed != "")
}

// passes returns about how many bytes of log a position would cease to hold.
func (b *Broker) passes(c *consumer, p *wire.Position) int64 {
	to := p.Commit
	if p.Op == wire.PositionDelete || b.catchesUp(c, p) {
		to = b.entry.Commit
	}
	return max(0, b.bytesAt(to)-b.bytesAt(max(c.position, b.heldFrom())))
}

// catchesUp reports whether an advance passes the last record of its prefix that the sweep has seen.
func (b *Broker) catchesUp(c *consumer, p *wire.Position) bool {
	return p.Commit >= b.release.ledger.prefix([]byte(c.prefix)).newest
}

// bytesAt estimates the bytes of log up to a commit number, from the marks on either side of it.
func (b *Broker) bytesAt(commit wire.Commit) int64 {
	marks, next := b.retention.marks, mark{commit: b.entry.Commit, bytes: b.entry.Bytes}
	if i := sort.Search(len(marks), func(i int) bool { return marks[i].commit > commit }); i < len(marks) {
		next = marks[i]
	}
	last := b.retention.before(commit)
	part := float64(b.lineage.Skips().Between(last.commit, commit)) / float64(max(1, b.lineage.Skips().Between(last.commit, next.commit)))
	return int64(last.bytes) + int64(min(1, part)*float64(next.bytes-last.bytes))
}

// PassBytes returns the log that a pass of the sweep takes, if it is made of empty entries.
func (b *Broker) PassBytes() int64 { return int64(b.topics.slots/sweepStep+1) * vsr.HeaderSize }

// namesPin reports whether an operation is on the position that holds the log, or would
// make one for the topic that does. Its sender must learn its outcome in order to go on.
func (b *Broker) namesPin(p *wire.Position) bool {
	pin := b.pin()
	if pin.Followed != "" {
		return p.Op == wire.PositionOpen && b.entry.Command.Gateway && hasPrefix(p.Prefix, pin.Followed)
	}
	return pin.Consumer == string(p.Name) || p.Op == wire.PositionOpen && pin.Topic != "" && hasPrefix([]byte(pin.Topic), string(p.Prefix))
}

// ownPosition returns the position that the running command names, or nil unless
// that exists and the command would be allowed to use it.
func (b *Broker) ownPosition(p *wire.Position) *consumer {
	cmd := &b.entry.Command
	ref := b.consumers.find(positionName(cmd, p))
	if ref == 0 || cmd.Denied != 0 || b.uncheckedRevocation() {
		return nil
	}
	c := b.consumers.at(ref)
	switch {
	case c.owner != string(cmd.Name) || c.created > cmd.Heard:
		return nil
	case p.Op != wire.PositionDelete && (c.prefix != string(p.Prefix) || p.Commit > b.entry.Commit || b.lineage.IsLost(p.Place())):
		return nil
	case p.Op == wire.PositionAdvance && p.Made != 0 && c.created > p.Made:
		return nil
	case p.Op != wire.PositionDelete && (c.shares != p.Share.Count || c.fences(p)) || p.Op == wire.PositionSettle:
		return nil
	}
	return c
}

// isSettled reports whether an operation on a position can be answered without the
// log. An advance to where the position has already been always can. On a full disk
// so can an open, and an advance that passes no record of its prefix: the number
// that stays stored gives its reader the same records.
func (b *Broker) isSettled(c *consumer, p *wire.Position) bool {
	switch {
	case b.entry.Format < wire.Format2 || p.Op == wire.PositionDelete || p.Unsubscribed && (!b.table.Frozen() || c.standing == active && b.holdsRecord(c)):
		return false
	case p.Op == wire.PositionOpen:
		return b.table.Frozen() && c.opened == 0 && (!c.unscoped || len(p.Filter) == 0)
	case p.Commit <= c.position:
		return p.Commit != 0 || b.table.Frozen()
	case !b.table.Frozen():
		return false
	}
	l := b.release.ledger
	known := l.prefix([]byte(c.prefix))
	return b.entry.LastRecord <= c.position || min(p.Commit, b.entry.LastRecord) <= l.swept && max(known.newest, known.released) <= c.position
}

// peekPosition answers an operation on a position that is not being logged. Only a primary that
// still leads says where a position is, since its successor may have moved or deleted that.
func (b *Broker) peekPosition(dst []byte, p *wire.Position, leads bool) []byte {
	a := wire.Positioned{ID: p.ID, Result: wire.RetryLater}
	if b.lacksSessionPosition(p) || b.advancesDeletedPosition(p) {
		a.Result = wire.NotFound
	} else if len(p.Name) == 0 {
		a.Result = wire.Gap
	}
	if c := b.ownPosition(p); c != nil && b.isSettled(c, p) && (leads || !p.Asks()) {
		a.Result, a.Commit = wire.OK, c.position
		b.describe(c, &a, p, b.entry.Commit)
	} else if c != nil && p.Optional && b.table.Frozen() {
		a.Result = wire.Deferred
	}
	return a.Append(dst)
}

// advancesDeletedPosition reports whether an advance names a position that this log has made and then deleted.
// Nothing undoes that, and its reader must hear of it before it can open a new one and free space.
func (b *Broker) advancesDeletedPosition(p *wire.Position) bool {
	cmd := &b.entry.Command
	isPast := func(number wire.Commit) bool { return number <= b.entry.Commit && !b.lineage.Skips().Holds(number) }
	if p.Op != wire.PositionAdvance || p.Made <= wire.MadeInFormat1 || !isPast(p.Made) || !isPast(p.Commit) || cmd.Denied != 0 || b.uncheckedRevocation() {
		return false
	}
	ref := b.consumers.find(positionName(cmd, p).withIndex(0))
	if ref == 0 {
		return true
	}
	c := b.consumers.at(ref)
	return c.owner == string(cmd.Name) && c.created > p.Made && c.created <= cmd.Heard
}

func positionName(cmd *wire.Command, p *wire.Position) consumerName {
	name := consumerName{name: string(p.Name), index: p.Share.Index}
	if cmd.Gateway {
		name.gateway = string(cmd.Name)
	}
	return name
}

// Sweeping reports whether the sweep is in the middle of a pass over the topics.
func (b *Broker) Sweeping() bool { return b.retention.sweep.visited > 0 }

// Expired reports whether the next pass of the sweep would release records for their age.
func (b *Broker) Expired() bool {
	if in, holds := b.untilOldEnough(); holds && in <= 0 && b.table.Frozen() {
		return true
	}
	marks := b.retention.marks
	next := sort.Search(len(marks), func(i int) bool { return marks[i].commit > b.release.cut.commit })
	return b.limits.Current().MaxAge > 0 && next < len(marks) && b.entry.Time-marks[next].time >= b.limits.Current().MaxAge
}
