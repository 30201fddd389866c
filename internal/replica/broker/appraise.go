package broker

import (
	"cmp"
	"sort"

	"corvale.example/harrowgate/internal/proto/wire"
)

// A Use says what logging a position, a close or a barrier would achieve. The
// primary logs only what is of some use, and asks for more as its disk fills.
type Use uint8

// The uses, least first.
const (
	// NoUse means that the command would change nothing, and Peek answers it.
	NoUse Use = iota + 1
	// SomeUse means that the command may change something.
	SomeUse
	// Begins means that the command is on a position that does not exist, or is not its sender's at present.
	// Its reader cannot go on until it has the answer, and may be the one that would free kept records.
	Begins
	// Confirms is the use of a barrier.
	Confirms
	// Acknowledges means that a gateway says that it has read a record.
	Acknowledges
	// Frees means that the command lets the oldest part of the log go.
	Frees
)

// Appraise appends the use of each command, and changes nothing. A position frees
// space only if it lies within about reach bytes of the oldest record that holds the log.
// behind is the lowest of the other positions that hold a record, or 0.
func (b *Broker) Appraise(uses []Use, commands []byte, reach int64) (_ []Use, behind wire.Commit) {
	oldest := b.reached(reach)
	for b.ahead.over(commands); b.next(); {
		cmd, use := &b.walk.command, SomeUse
		var p wire.Position
		var c wire.Close
		switch {
		case cmd.Kind == wire.KindBarrier:
			use = Confirms
		case cmd.Kind == wire.KindPosition && p.Decode(cmd.Body) == nil:
			use = b.appraisePosition(&p, oldest)
			if c := b.ownPosition(&p); use != Frees && use != NoUse && c != nil && b.holdsRecord(c) {
				behind = min(cmp.Or(behind, c.position), c.position)
			}
		case cmd.Kind == wire.KindClose && c.Decode(cmd.Body) == nil && c.Session <= wire.SessionID(b.commit) && !b.isLive(c.Session):
			use = NoUse
		}
		uses = append(uses, use)
	}
	return uses, behind
}

// holdsRecord reports whether a position has yet to pass a record that the sweep has seen.
func (b *Broker) holdsRecord(c *consumer) bool {
	return b.release.ledger.prefix([]byte(c.prefix)).newest > c.position
}

func (b *Broker) appraisePosition(p *wire.Position, oldest wire.Commit) Use {
	c := b.ownPosition(p)
	switch {
	case b.format < wire.Format2:
		return Frees // any position holds the whole log
	case c == nil && b.namesPin(p):
		return Frees
	case c == nil && !b.walk.command.Gateway:
		return Begins
	case c == nil:
		return SomeUse
	case p.Op == wire.PositionAdvance && p.Commit != 0 && b.isSettled(c, p):
		return NoUse
	case p.Op == wire.PositionOpen && !b.isSettled(c, p) && c.position <= oldest:
		return Frees // its consumer cannot begin otherwise
	case p.Op == wire.PositionOpen || p.Op == wire.PositionAdvance && p.Commit <= c.position:
		return SomeUse // it asks where the position is, which only the log can say for certain
	case !b.holdsRecord(c):
		return SomeUse
	case c.position <= oldest:
		return Frees
	case c.gateway != "":
		return Acknowledges
	}
	return SomeUse
}

// AppraiseReader returns a gateway's lowest position that holds a record and is the slowest of its
// prefix, or 0. frees says that Appraise would find an advance of it to free space.
func (b *Broker) AppraiseReader(gateway string, reach int64) (position wire.Commit, frees bool) {
	for _, prefix := range b.consumers.ofGateway[gateway] {
		if c := b.consumers.pool.At(b.consumers.followers[prefix][0]); c.gateway == gateway && b.holdsRecord(c) {
			position = min(cmp.Or(position, c.position), c.position)
		}
	}
	return position, position != 0 && position <= b.reached(reach)
}

// reached returns the commit number that lies about so many bytes beyond the oldest record that holds the log.
func (b *Broker) reached(bytes int64) wire.Commit {
	return b.heldFrom() + wire.Commit(float64(b.commit-b.Floor())*min(1, float64(bytes)/float64(b.retained()+1)))
}

// namesPin reports whether an operation is on the position that holds the log, or would
// make one for the topic that does. Its sender must learn its outcome in order to go on.
func (b *Broker) namesPin(p *wire.Position) bool {
	pin := b.pin()
	if pin.Followed != "" {
		return p.Op == wire.PositionOpen && b.walk.command.Gateway && hasPrefix(p.Prefix, pin.Followed)
	}
	return pin.Consumer == string(p.Name) || p.Op == wire.PositionOpen && pin.Topic != "" && hasPrefix([]byte(pin.Topic), string(p.Prefix))
}

// ownPosition returns the position that the running command names, or nil unless
// that exists and the command would be allowed to use it.
func (b *Broker) ownPosition(p *wire.Position) *consumer {
	cmd := &b.walk.command
	ref := b.consumers.byName[positionName(cmd, p)]
	if ref == 0 || cmd.Denied != 0 || b.uncheckedRevocation() {
		return nil
	}
	c := b.consumers.pool.At(ref)
	switch {
	case c.owner != string(cmd.Name) || c.created > cmd.Heard:
		return nil
	case p.Op != wire.PositionDelete && (c.prefix != string(p.Prefix) || p.Commit > b.commit):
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
	case b.format < wire.Format2 || p.Op == wire.PositionDelete:
		return false
	case p.Op == wire.PositionOpen:
		return b.table.Frozen() && c.opened == 0
	case p.Commit <= c.position:
		return p.Commit != 0 || b.table.Frozen()
	case !b.table.Frozen():
		return false
	}
	l := b.release.ledger
	known := l.prefix([]byte(c.prefix))
	return b.lastRecord <= c.position || min(p.Commit, b.lastRecord) <= l.swept && max(known.newest, known.released) <= c.position
}

// peekPosition answers an operation on a position that is not being logged.
func (b *Broker) peekPosition(dst []byte, p *wire.Position) []byte {
	a := wire.Positioned{ID: p.ID, Result: wire.RetryLater}
	if b.lacksSessionPosition(p) {
		a.Result = wire.NotFound
	}
	if c := b.ownPosition(p); c != nil && b.isSettled(c, p) {
		a.Result, a.Commit = wire.OK, c.position
		c.describe(&a, p)
	}
	return a.Append(dst)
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
	marks := b.retention.marks
	next := sort.Search(len(marks), func(i int) bool { return marks[i].commit > b.release.cut.commit })
	return b.limits.MaxAge > 0 && next < len(marks) && b.time-marks[next].time >= b.limits.MaxAge
}
