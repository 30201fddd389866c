package gateway

import "corvale.example/harrowgate/internal/proto/wire"

// AskTag asks for the tag of the credential's latest record that has one. The answer
// comes with a registration that is drawn after this call, so no write of an earlier
// session can run after it. Queued writes wait for the answer and are not counted in
// it, so a host first lets those finish that its caller expects to be counted.
func (c *Core) AskTag() { c.askingTag, c.lastTag, c.visit.asksTag = true, nil, false }

// LastTag returns the answer to AskTag, once it is done.
func (c *Core) LastTag() (tag *wire.LastTag, done bool) { return c.lastTag, !c.askingTag }

func (c *Core) takeTag(m *wire.Answer) {
	if c.askingTag && c.visit.asksTag && m.HasLastTag {
		c.askingTag, c.lastTag = false, new(m.LastTag)
	}
}
