package topiclog

import (
	"corvale.example/harrowgate/internal/proto/rule"
	"corvale.example/harrowgate/internal/proto/wire"
)

// ownPosition returns the position that the running command names, or nil unless
// that exists and the command would be allowed to use it.
func (st *State) ownPosition(p *wire.Position) *consumer {
	cmd := &st.entry.Command
	ref := st.consumers.find(positionName(cmd, p))
	if ref == 0 || cmd.Denied != 0 || st.host.SenderMayBeRevoked() {
		return nil
	}
	c := st.consumers.at(ref)
	switch {
	case c.owner != string(cmd.Name) || c.created > cmd.Heard:
		return nil
	case p.Op != wire.PositionDelete && (c.prefix != string(p.Prefix) || p.Commit > st.entry.Commit || st.lineage.IsLost(p.Place())):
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
func (st *State) isSettled(c *consumer, p *wire.Position) bool {
	switch {
	case !st.entry.Format.Has(rule.ReleaseByTopic) || p.Op == wire.PositionDelete || p.Unsubscribed && (!st.host.DiskFull() || c.standing == active && st.release.ledger.hasRecordAhead(c)):
		return false
	case p.Op == wire.PositionOpen:
		return st.host.DiskFull() && c.opened == 0 && (!c.unscoped || len(p.Filter) == 0)
	case p.Commit <= c.position:
		return p.Commit != 0 || st.host.DiskFull()
	case !st.host.DiskFull():
		return false
	}
	l := st.release.ledger
	known := l.prefix([]byte(c.prefix))
	return st.entry.LastRecord <= c.position || min(p.Commit, st.entry.LastRecord) <= l.swept && max(known.newest, known.released) <= c.position
}

// PeekPosition answers an operation on a position that is not being logged. Only a primary that
// still leads says where a position is, since its successor may have moved or deleted that.
func (st *State) PeekPosition(dst []byte, p *wire.Position, leads bool) []byte {
	a := wire.Positioned{ID: p.ID, Result: wire.RetryLater}
	if st.lacksSessionPosition(p) || st.advancesDeletedPosition(p) {
		a.Result = wire.NotFound
	} else if len(p.Name) == 0 {
		a.Result = wire.Gap
	}
	if c := st.ownPosition(p); c != nil && st.isSettled(c, p) && (leads || !p.Asks()) {
		a.Result, a.Commit = wire.OK, c.position
		st.describe(c, &a, p, st.entry.Commit)
	} else if c != nil && p.Optional && st.host.DiskFull() {
		a.Result = wire.Deferred
	}
	return a.Append(dst)
}

// advancesDeletedPosition reports whether an advance names a position that this log has made and then deleted.
// Nothing undoes that, and its reader must hear of it before it can open a new one and free space.
func (st *State) advancesDeletedPosition(p *wire.Position) bool {
	cmd := &st.entry.Command
	isPast := func(number wire.Commit) bool { return number <= st.entry.Commit && !st.lineage.Skips().Holds(number) }
	if p.Op != wire.PositionAdvance || p.Made <= wire.MadeInFormat1 || !isPast(p.Made) || !isPast(p.Commit) || cmd.Denied != 0 || st.host.SenderMayBeRevoked() {
		return false
	}
	ref := st.consumers.find(positionName(cmd, p).withIndex(0))
	if ref == 0 {
		return true
	}
	c := st.consumers.at(ref)
	return c.owner == string(cmd.Name) && c.created > p.Made && c.created <= cmd.Heard
}

func positionName(cmd *wire.Command, p *wire.Position) consumerName {
	name := consumerName{name: string(p.Name), index: p.Share.Index}
	if cmd.Gateway {
		name.gateway = string(cmd.Name)
	}
	return name
}
