package gateway

import (
	"time"

	"corvale.example/harrowgate/internal/proto/wire"
)

// AskTag asks for the tag of the credential's latest record that has one. The
// answer comes with a registration, after which no write of an earlier session can
// run. So it stays true until this core's own writes change it.
func (c *Core) AskTag() { c.askingTag, c.lastTag = true, nil }

// LastTag returns the answer to AskTag, once it is done. It is then nil if the
// cluster is too old to keep tags.
func (c *Core) LastTag() (tag *wire.LastTag, done bool) { return c.lastTag, !c.askingTag }

func (c *Core) takeTag(m *wire.Answer) {
	if c.askingTag && m.HasLastTag {
		c.askingTag, c.lastTag = false, new(m.LastTag)
	}
}

func (c *Core) readClock(now time.Duration, p *wire.Pong) {
	c.dirty = c.dirty || c.clock.ping.sends > 0 // a host saves the Origin with the writes that wait for it
	c.clock.read(now, p.Clock)
	c.askingTag = c.askingTag && !c.inFormat1(now)
}
