package verify

import (
	"time"

	"corvale.example/harrowgate/internal/lab/promisecheck/history"
)

// earlyByAtMost is far more than any fault of a run can take from a command's life.
const earlyByAtMost = time.Hour

// checkOrders holds what a listening gateway was handed against what its control room sent.
func (c *checker) checkOrders() {
	byID, byCommit, heard := map[string]history.Order{}, map[uint64]history.Order{}, map[uint64]bool{}
	for _, o := range c.Orders {
		byID[o.ID], byCommit[o.Commit] = o, o
	}
	slack := time.Duration(c.slack()) * time.Millisecond
	for _, h := range c.Hearings {
		o, known := byID[h.ID]
		if h.Notice {
			o, known = byCommit[h.Commit]
		}
		heard[h.Commit] = true
		switch {
		case h.Notice:
			c.Seen["notice of an expired command"]++
			c.require(NotStale, h.ID == "" && h.Fresh == 0, "the notice %+v has a payload, or is not stale", h)
			c.require(PassesStale, !known || o.Expires-h.Returned < earlyByAtMost, "%+v is a notice of %+v", h, o)
		case known:
			c.Seen["command handed over"]++
			c.require(NotStale, max(h.Asked, h.Fresh) <= o.Expires+slack, "%+v is of %+v", h, o)
		default:
			c.require(Genuine, false, "nobody sent %+v", h)
		}
		if known {
			c.require(Headers, h.Headers == o.Headers, "%+v is of %+v", h, o)
		}
	}
	for _, o := range c.Orders {
		if o.Commit != 0 {
			c.require(PassesStale, heard[o.Commit], "the gateway had neither %+v nor a notice of it", o)
		}
	}
}
