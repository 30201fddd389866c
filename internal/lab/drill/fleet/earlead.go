package fleet

import (
	"time"

	"corvale.example/harrowgate/internal/lab/drill/record"
	"corvale.example/harrowgate/internal/proto/wire"
)

// An earLead is an ear's part in the short exchange, of docs/reference/listening.md.
type earLead struct {
	after  wire.Commit    // from which its wire.Await waits
	sentAt time.Duration  // that
	post   uint8          // one more than the post that has it, or 0
	short  [earPosts]bool // the post's edge has said wire.News.Short
	untold [earPosts]bool // it has had a command since it last registered there, or sent a wire.Have
}

func (l *earLead) is(post int) bool { return int(l.post) == post+1 }

// mayLead is false for an ear that only gets ready, and will begin the run without power.
func (c *crowd) mayLead(i uint32, post int) bool {
	e, gaps := &c.ears[i], c.gaps[i]
	return e.lead.short[post] && e.edges[post] == e.edge && (c.start != record.Forever || len(gaps) == 0 || gaps[0].Begin > 0)
}

// registration returns the frame with which an ear registers at a post.
func (c *crowd) registration(i uint32, post int) wire.Message {
	e := &c.ears[i]
	m := wire.Listen{ID: uint32(post), After: e.place.After, Seconds: uint16(wire.MaxListen / time.Second), Prefix: e.awake.prefix, Quiet: e.quiet[post]}
	if e.lead.untold[post] = false; c.mayLead(i, post) {
		e.lead.post, e.lead.after, e.lead.sentAt = uint8(post+1), m.After, e.awake.requests[post].began
		return &wire.Await{Listen: m, View: e.place.View, Accepted: e.place.Accepted, Size: e.awake.paddedSize()}
	}
	if e.lead.is(post) {
		e.lead.post = 0
	}
	m.Standby = e.valve != 0 && c.roomOf(e).spec.Short
	return &m
}

// tendLead tells a standby of a command, and reports whether a post must register again.
func (c *crowd) tendLead(i uint32, post int) (again bool) {
	e := &c.ears[i]
	switch leads := c.mayLead(i, post); {
	case !e.lead.short[post] || e.awake.requests[post].due != 0:
	case leads || e.lead.is(post):
		return leads != e.lead.is(post) || e.lead.after != e.place.After
	case e.lead.untold[post]:
		e.lead.untold[post] = false
		c.transmit(i, earRequests, e.edges[post], &wire.Have{ID: uint32(post), After: e.place.After})
	}
	return false
}

// brought takes a Delivery that has come as a post's wake-up.
func (c *crowd) brought(i uint32, post int, m *wire.Delivery) {
	e := &c.ears[i]
	a := e.awake
	a.requests[post].due, a.lapsed[post], a.wokenAt[post], a.newest = 0, true, c.x.clock.Now(), max(a.newest, m.Through)
	if e.lead.is(post) && e.lead.after == e.place.After && a.requests[collecting].due == 0 && e.made != 0 {
		c.delivered(i, m, e.lead.sentAt)
	}
}
