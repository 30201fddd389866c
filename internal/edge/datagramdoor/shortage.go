package datagramdoor

import (
	"time"

	"corvale.example/harrowgate/internal/edge"
)

const (
	// sampleEvery is how often the door looks whether it is short.
	sampleEvery = 50 * time.Millisecond
	// A door that has sent fewer than busyReplies in that time has no need to save any.
	busyReplies = 200
	// The machine drops packets if it has dropped more than one for each noticedDrops replies.
	noticedDrops = 100
	// Reading that count takes up to a millisecond. Unless it has lately risen, it is read only after countEvery, or when the replies have grown by a quarter.
	countEvery = time.Second
	// Thrift rises by thriftStep with each sample that shows a shortage, and falls by one after each thriftLasts without.
	thriftStep  = 3
	thriftLasts = time.Second
	// Bursts of replies are spread out for smoothFor after a driver has dropped packets.
	smoothFor = 10 * time.Second
)

// A shortage follows whether the edge's machine drops or refuses the packets that it sends, or lacks processor time.
type shortage struct {
	machine dropCount
	refused uint64 // the replies so far that have had to wait for the interface

	thrift      edge.Thrift
	changedAt   time.Duration
	smoothUntil time.Duration

	// The present sample.
	began         time.Duration
	sent, waited  uint64 // the counts of all replies, and of the refused, when it began
	ticks, behind int    // and how many of those found requests waiting for a processor
}

// tick takes the count of all replies so far.
func (s *shortage) tick(now time.Duration, sent uint64, behind bool) {
	if s.ticks++; behind {
		s.behind++
	}
	if now-s.began < sampleEvery {
		return
	}
	replies := sent - s.sent
	busy, drops := replies >= busyReplies, s.machine.drops(now, replies, now < s.smoothUntil)
	if drops {
		s.smoothUntil = now + smoothFor
	}
	switch {
	case drops || busy && (s.behind == s.ticks || s.refused-s.waited > replies/noticedDrops):
		s.thrift, s.changedAt = min(s.thrift+thriftStep, edge.MaxThrift), now
	case s.thrift > 0 && now-s.changedAt >= thriftLasts:
		s.thrift, s.changedAt = s.thrift-1, now
	}
	s.began, s.sent, s.waited, s.ticks, s.behind = now, sent, s.refused, 0, 0
}

// A dropCount follows the machine's count of the packets that it could not send.
type dropCount struct {
	read func() uint64

	// At the last reading.
	dropped uint64
	at      time.Duration // 0 if the door has been idle since
	rate    uint64        // replies in a sample; it lags, so that a rise brings several readings

	replies uint64 // since then
}

// drops takes a sample's replies, and reports whether the machine is now seen to have dropped packets.
func (c *dropCount) drops(now time.Duration, replies uint64, watchful bool) bool {
	if c.replies += replies; replies < busyReplies {
		c.at, c.rate = 0, 0
		return false
	}
	if c.at != 0 && !watchful && now-c.at < countEvery && replies < c.rate+c.rate/4 {
		return false
	}
	dropped := c.read()
	noticed := c.at != 0 && dropped > c.dropped+c.replies/noticedDrops
	c.dropped, c.at, c.rate, c.replies = dropped, now, (c.rate+replies)/2, 0
	return noticed
}
