package httpsdoor

import (
	"strconv"
	"time"

	"corvale.example/harrowgate/internal/proto/wire"
)

// clusterTime returns the cluster's date, and how far the clock by which deadlines are judged is ahead of it.
func (c *call) clusterTime() (date time.Time, leadMillis int64) {
	h := c.hub
	now := h.Lock()
	defer h.Unlock()
	millis := int64(h.Core.Uplink.Date(now))
	return time.UnixMilli(millis), int64(h.Core.Uplink.Clock(now)) - millis
}

// deadline returns the earlier of the call's deadline and the end of its timeout,
// or 0 if it has neither. Call it before reading the body, which may be slow.
func (c *call) deadline() uint64 {
	if !c.query.Has("deadline") && !c.query.Has("timeout") {
		return 0
	}
	now, lead := c.clusterTime()
	at := now.AddDate(100, 0, 0)
	if text := c.query.Get("deadline"); c.query.Has("deadline") {
		var err error
		// Unix seconds, a likely slip, would read as January 1970.
		if millis, notNumber := strconv.ParseInt(text, 10, 64); notNumber == nil && millis > 1e11 {
			at = time.UnixMilli(millis)
		} else if at, err = time.Parse(time.RFC3339, text); err != nil {
			c.complain("deadline is %.40q, neither Unix milliseconds nor a time such as 2031-05-01T12:00:00Z", text)
		}
	}
	if text := c.query.Get("timeout"); c.query.Has("timeout") {
		timeout, err := time.ParseDuration(text)
		if err != nil || timeout <= 0 {
			c.complain("timeout is %.40q, not a duration such as 2s or 500ms", text)
		}
		if end := now.Add(timeout); end.Before(at) {
			at = end
		}
	}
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
	now, _ := c.clusterTime()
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
