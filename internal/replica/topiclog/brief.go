package topiclog

import (
	"corvale.example/harrowgate/internal/proto/rule"
	"corvale.example/harrowgate/internal/proto/wire"
)

// DecodePosition reads the running command. It completes a brief advance from the one position of
// its gateway that has its check, or else leaves it without a name: see wire.Command.PackAdvance.
func (st *State) DecodePosition(p *wire.Position) error {
	cmd := &st.entry.Command
	if !st.entry.Format.Has(rule.BriefAdvances) {
		return p.Decode(cmd.Body)
	}
	if err := cmd.DecodePosition(p); err != nil || !cmd.Packed || !cmd.Gateway {
		return err
	}
	brief, matches := *p, 0
	for ref := range st.consumers.ofGateway(string(cmd.Name)) {
		c, whole := st.consumers.at(ref), brief
		whole.Name, whole.Prefix, whole.Filter, whole.Made = []byte(c.name), []byte(c.prefix), []byte(c.filter), max(c.created, wire.MadeInFormat1)
		if whole.View = st.lineage.Views().At(brief.Commit).ID; whole.Check() != brief.ID {
			whole.View = 0 // a client of an earlier version knows no views
		}
		if whole.Check() == brief.ID {
			*p, matches = whole, matches+1
		}
	}
	if matches > 1 {
		*p = brief
	}
	return nil
}
