package broker

import "corvale.example/harrowgate/internal/proto/wire"

// decodePosition reads the running command. It completes a brief advance from the one position of
// its gateway that has its check, or else leaves it without a name: see wire.Command.PackAdvance.
func (b *Broker) decodePosition(p *wire.Position) error {
	cmd := &b.entry.Command
	if b.entry.Format < wire.Format5 {
		return p.Decode(cmd.Body)
	}
	if err := cmd.DecodePosition(p); err != nil || !cmd.Packed || !cmd.Gateway {
		return err
	}
	brief, matches := *p, 0
	for ref := range b.consumers.ofGateway(string(cmd.Name)) {
		c, whole := b.consumers.at(ref), brief
		whole.Name, whole.Prefix, whole.Filter, whole.Made = []byte(c.name), []byte(c.prefix), []byte(c.filter), max(c.created, wire.MadeInFormat1)
		if whole.View = b.lineage.Views().At(brief.Commit).ID; whole.Check() != brief.ID {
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
