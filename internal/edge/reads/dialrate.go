package reads

import (
	"time"

	"corvale.example/harrowgate/internal/proto/seal"
	"corvale.example/harrowgate/internal/proto/wire"
)

// A listener must connect for a record that does not fit in a datagram, which costs an edge ten times as much as any other.
// Handshakes yield to the trips that wakeRate goes by, and so do not show in those. So such wake-ups
// wait in a queue of their own, and leave at a rate that keeps the edge's handshakes prompt.
const (
	// The rates are in wake-ups a second. dialBurst may leave at once, so that a command for a few does not wait.
	firstDialRate, leastDialRate, dialBurst = 200, 25, 64
	// A review that finds most handshakes slow cuts the rate by dialCut, but only one in echoReviews does, since a dial comes
	// some round trips after its wake-up. Any other lets it grow by dialGrowth, or within limitKnown of a cut by waryDialGrowth.
	dialCut, dialGrowth, waryDialGrowth = 0.75, 1.05, 1.02
)

// BesideRecord is the most that a reply needs beside a record as the feed has it.
const BesideRecord = seal.ReplyOverhead + wire.DeliveryHeadSize + wire.JudgementSize + wire.DeliveryTailSize

func needsConnection(r *wire.Record) bool { return BesideRecord+r.StampedSize() > seal.MaxDatagram }

// A dialRate says how many listeners may be woken that must then connect.
type dialRate struct {
	perSecond, credit float64
	creditedAt        time.Duration
	reviewAt, cutAt   time.Duration
	limitedAt         time.Duration // when a wake-up last had to wait, or 0
	prompt, slow      int           // handshakes since the last review
}

// Handshakes reports how many more hellos the edge has answered promptly, and how many only after a wait.
func (c *Core) Handshakes(prompt, slow int) {
	c.dialRate.prompt, c.dialRate.slow = c.dialRate.prompt+prompt, c.dialRate.slow+slow
}

func (d *dialRate) allows(now time.Duration) bool {
	if now > d.creditedAt {
		d.credit, d.creditedAt = min(d.credit+d.perSecond*(now-d.creditedAt).Seconds(), max(dialBurst, d.perSecond*wakeBurst.Seconds())), now
	}
	if d.credit < 1 {
		d.limitedAt = now
	}
	return d.credit >= 1
}

func (d *dialRate) limitedWithin(now, within time.Duration) bool {
	return d.limitedAt != 0 && now-d.limitedAt < within
}

// review changes the rate, if that is due.
func (d *dialRate) review(now time.Duration) {
	if now < d.reviewAt {
		return
	}
	switch {
	case !d.limitedWithin(now, rateReview):
		d.perSecond += (firstDialRate - d.perSecond) / idleParts
	case d.slow > d.prompt:
		if now-d.cutAt >= echoReviews*rateReview {
			d.perSecond, d.cutAt = max(leastDialRate, d.perSecond*dialCut), now
		}
	case d.cutAt != 0 && now-d.cutAt < limitKnown:
		d.perSecond *= waryDialGrowth
	default:
		d.perSecond *= dialGrowth
	}
	d.reviewAt, d.prompt, d.slow = now+rateReview, 0, 0
}
