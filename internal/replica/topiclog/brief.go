package topiclog

import (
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
