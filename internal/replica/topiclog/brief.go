package topiclog

import (
	"github.com/zeebo/xxh3"

	"corvale.example/harrowgate/internal/base/flat"
	"corvale.example/harrowgate/internal/proto/rule"
	"corvale.example/harrowgate/internal/proto/wire"
)

// DecodePosition reads the running command. It completes a brief advance from the one position of
// its gateway that has its check, or else leaves it without a name: see wire.Command.PackAdvance.
func (st *State) DecodePosition(p *wire.Position) error {
	_, err := st.decodePosition(p, new(consumer))
	return err
}

// decodePosition also returns the position that a brief advance names, or 0, and reads it into c.
func (st *State) decodePosition(p *wire.Position, c *consumer) (named flat.Ref, _ error) {
	cmd := &st.entry.Command
	if !st.entry.Format.Has(rule.BriefAdvances) {
		return 0, p.Decode(cmd.Body)
	}
	if err := cmd.DecodePosition(p); err != nil || !cmd.Packed || !cmd.Gateway {
		return 0, err
	}
	var view wire.ViewID
	current, last, matches := st.lineage.Views().At(p.Commit).ID, flat.Ref(0), 0
	for ref := range st.consumers.ofGateway(asString(cmd.Name)) {
		st.consumers.read(ref, c)
		if last = ref; c.check(current) == p.ID {
			named, view, matches = ref, current, matches+1
		} else if c.check(0) == p.ID { // a client of an earlier version knows no views
			named, view, matches = ref, 0, matches+1
		}
	}
	if matches != 1 {
		return 0, nil
	}
	if named != last {
		st.consumers.read(named, c)
	}
	p.Name, p.Prefix, p.Filter, p.Made, p.View = asBytes(c.name), asBytes(c.prefix), asBytes(c.filter), c.made(), view
	return named, nil
}

func (c *consumer) made() wire.Commit { return max(c.created, wire.MadeInFormat1) }

func (c *consumer) check(view wire.ViewID) uint64 {
	return wire.PositionCheck(asBytes(c.name), asBytes(c.prefix), asBytes(c.filter), c.made(), view)
}

// A broadcast is confirmed by a million brief advances, and nearly all of them do nothing but raise a number. Those take a short way.

// isPlainRise reports whether that is so of the running command, which names the position c briefly.
func (st *State) isPlainRise(c *consumer, p *wire.Position) bool {
	cmd := &st.entry.Command
	return p.Commit > c.position && cmd.Denied == 0 && c.created <= cmd.Heard &&
		c.standing == active && !c.unscoped && !c.untold && c.acceptance == acceptance{} && c.waiver == waiver{} && c.sharing == sharing{} &&
		!st.lineage.Skips().Holds(p.Commit) && !st.lineage.IsLost(p.Place())
}

// RaisesPosition reports whether the running command, of wire.KindPosition, is sure to need the log. It is quicker than an Appraiser.
func (st *State) RaisesPosition() bool {
	var p wire.Position
	var c consumer
	if !st.entry.Command.Packed || st.host.DiskFull() {
		return false
	}
	ref, _ := st.decodePosition(&p, &c)
	return ref != 0 && p.Commit > c.position
}

// risePlainly does what RunPosition would with a plain rise to a number that is in the log.
func (st *State) risePlainly(ref flat.Ref, c *consumer, p *wire.Position, out *[]byte) {
	st.host.GatewayAdvanced(c.gateway, c.scope(), c.position, p.Commit, nil)
	st.consumers.advance(ref, p.Commit, st.entry.Time)
	st.entry.Fold(xxh3.Hash(p.Name)+uint64(wire.OK), uint64(p.Commit))
	if out != nil {
		a := wire.Positioned{ID: p.ID, Result: wire.OK, Commit: p.Commit}
		c.position = p.Commit
		st.describe(c, &a, p, st.entry.At)
		*out = a.Append(*out)
	}
}
