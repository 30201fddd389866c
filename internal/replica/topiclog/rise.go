package topiclog

import (
	"github.com/zeebo/xxh3"

	"corvale.example/harrowgate/internal/base/flat"
	"corvale.example/harrowgate/internal/proto/rule"
	"corvale.example/harrowgate/internal/proto/wire"
)

// A broadcast is confirmed by a million advances, and nearly all of them do nothing but raise a number. Those take a short way.

// decodeRise is DecodePosition. If the command would raise a gateway's position and asks for nothing else, it returns that, and reads it into c.
func (st *State) decodeRise(p *wire.Position, c *consumer) (rising flat.Ref, err error) {
	cmd := &st.entry.Command
	if rising, err = st.decodePosition(p, c); err == nil && !cmd.Packed && cmd.Gateway && st.entry.Format.Has(rule.BriefAdvances) && onlyAdvances(p) {
		rising = st.findSpelledOut(p, c)
	}
	if p.Commit <= c.position {
		return 0, err
	}
	return rising, err
}

func onlyAdvances(p *wire.Position) bool {
	return p.Op == wire.PositionAdvance && p.Accepted == 0 && p.Claim == wire.Claim{} && !p.Untold && !p.Unsubscribed
}

// findSpelledOut returns the position of the running command's gateway that a whole operation describes rightly, or 0.
func (st *State) findSpelledOut(p *wire.Position, c *consumer) flat.Ref {
	for ref := range st.consumers.ofGateway(asString(st.entry.Command.Name)) {
		if st.consumers.read(ref, c); c.name == string(p.Name) && c.prefix == string(p.Prefix) && c.filter == string(p.Filter) && c.created <= p.Made {
			return ref
		}
	}
	return 0
}

// RaisesPosition reports whether the running command, of wire.KindPosition, is sure to need the log. It is quicker than an Appraiser.
func (st *State) RaisesPosition() bool {
	if st.host.DiskFull() {
		return false
	}
	rising, _ := st.decodeRise(new(wire.Position), new(consumer))
	return rising != 0
}

// isPlainRise reports whether the running command may raise a position, and nothing else about that will change.
func (st *State) isPlainRise(c *consumer, p *wire.Position) bool {
	cmd := &st.entry.Command
	return p.Commit < st.entry.At && cmd.Denied == 0 && c.created <= cmd.Heard &&
		c.standing == active && !c.unscoped && !c.untold && c.acceptance == acceptance{} && c.waiver == waiver{} && c.sharing == sharing{} &&
		!st.lineage.Skips().Holds(p.Commit) && !st.lineage.IsLost(p.Place())
}

// risePlainly does what RunPosition would then.
func (st *State) risePlainly(ref flat.Ref, c *consumer, p *wire.Position, out *[]byte) {
	st.host.GatewayAdvanced(c.gateway, c.scope(), c.position, p.Commit, p.Unhanded)
	st.consumers.advance(ref, p.Commit, st.entry.Time)
	st.entry.Fold(xxh3.Hash(p.Name)+uint64(wire.OK), uint64(p.Commit))
	if out != nil {
		a := wire.Positioned{ID: p.ID, Result: wire.OK, Commit: p.Commit}
		c.position = p.Commit
		st.describe(c, &a, p, st.entry.At)
		*out = a.Append(*out)
	}
}
