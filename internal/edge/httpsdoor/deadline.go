package httpsdoor

import (
	"strconv"
	"time"

	"corvale.example/harrowgate/internal/ops/config"
	"corvale.example/harrowgate/internal/proto/wire"
)

// clusterTime returns the cluster's date, and by how many milliseconds the clocks for deadlines and for expiries are ahead of it.
func (c *call) clusterTime() (date time.Time, deadlineLead, expiryLead int64) {
	h, now := c.seat.Lock() // a split may have moved the caller, and each group has its own clocks
	defer h.Unlock()
	own := h.Core.Uplink
	millis := int64(own.Date(now))
	return time.UnixMilli(millis), int64(own.Clock(now)) - millis, int64(own.ExpiryClock(now)) - millis
}

// earlierOf returns the earlier of a parameter that gives a date and one that gives a duration from now.
func (c *call) earlierOf(date, duration string, now time.Time) time.Time {
	at := now.AddDate(100, 0, 0)
	if text := c.query.Get(date); c.query.Has(date) {
		var err error
		// Unix seconds, a likely slip, would read as January 1970.
		if millis, notNumber := strconv.ParseInt(text, 10, 64); notNumber == nil && millis > 1e11 {
			at = time.UnixMilli(min(millis, at.UnixMilli()))
		} else if at, err = time.Parse(time.RFC3339, text); err != nil {
			c.complain("%s is %.40q, neither Unix milliseconds nor a time such as 2031-05-01T12:00:00Z", date, text)
		}
	}
	if text := c.query.Get(duration); c.query.Has(duration) {
		var length config.Duration
		if length.Set(text) != nil || length.Duration == 0 {
			c.complain("%s is %.40q, not a duration such as 2s or 500ms", duration, text)
		}
		if end := now.Add(length.Duration); end.Before(at) {
			at = end
		}
	}
	return at
}

// expiry returns the call's expiry, or 0 if it has none. Call it before reading the body, which may be slow.
func (c *call) expiry() uint64 {
	if !c.query.Has("expires") && !c.query.Has("expires_in") {
		return 0
	}
	now, _, lead := c.clusterTime()
	return uint64(max(1, c.earlierOf("expires", "expires_in", now).UnixMilli()+lead))
}

// deadline returns the earlier of the call's deadline and the end of its timeout,
// or 0 if it has neither. Call it before reading the body, which may be slow.
func (c *call) deadline() uint64 {
	if !c.query.Has("deadline") && !c.query.Has("timeout") {
		return 0
	}
	now, lead, _ := c.clusterTime()
	at := c.earlierOf("deadline", "timeout", now)
	if at.Sub(now) > wire.MaxDeadline {
		c.complain("the deadline is more than %d days off; give a command that may wait longer an expiry", wire.MaxDeadline/(24*time.Hour))
	}
	if at.Before(now) {
		return wire.Overdue
	}
	return uint64(at.UnixMilli() + lead)
}

// tellTime answers with the cluster's date, in which a call gives its deadline.
func (c *call) tellTime() error {
	now, _, _ := c.clusterTime()
	if c.refusal != nil {
		return c.refusal
	}
	if c.err == nil {
		c.answer(wire.OK, &response{Time: uint64(now.UnixMilli())})
	}
	return c.err
}

// A LastTag is the tag of a credential's latest record that has one.
type LastTag struct {
	Tag    *uint64     `json:"last_tag"` // 0 if there is none, and null if that is not known
	Commit wire.Commit `json:"last_tag_commit,omitempty"`
}

func describeLastTag(a *wire.Answer) *LastTag {
	switch {
	case !a.HasLastTag:
		return nil
	case a.LastTag.Forgotten:
		return &LastTag{}
	}
	return &LastTag{&a.LastTag.Tag, a.LastTag.Commit}
}
