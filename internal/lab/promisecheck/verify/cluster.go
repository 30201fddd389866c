package verify

import (
	"fmt"
	"slices"
	"time"

	"corvale.example/harrowgate/internal/lab/promisecheck/history"
)

// checkReplicas checks what operator commands showed.
func (c *checker) checkReplicas() {
	byCommit, views := map[uint64]history.Table{}, map[uint64]bool{}
	for _, t := range c.Tables {
		c.Seen["sessions at most"] = max(c.Seen["sessions at most"], t.Sessions)
		c.require(Capped, t.Sessions <= c.Header.Slots, "replica %d has %d sessions in %d slots", t.Replica, t.Sessions, c.Header.Slots)
		if t.Final {
			c.require(Recovers, t.Healed(), "in the end a replica is %+v", t)
		}
		if t.Status != "normal" {
			c.Seen["replica seen "+t.Status]++
			continue
		}
		views[t.View] = true
		if other, ok := byCommit[t.Commit]; ok && t.Digest != "" {
			c.require(SameState, t.Digest == other.Digest, "%+v differs from %+v", t, other)
		} else if t.Digest != "" {
			byCommit[t.Commit] = t
		}
	}
	c.Seen["views seen"] = len(views)
	for _, a := range c.Accesses {
		c.require(StaysRevoked, a.Refused == a.Revoked, "%+v", a)
	}
}

// findStalls lists the spans with no acknowledgement, which show where faults bit. It judges nothing.
// Only the library's count, since a raw gateway may read an answer long after it came.
func (c *checker) findStalls() {
	var times []history.Time
	for _, o := range c.Outcomes {
		if o.Result == history.Ran {
			times = append(times, o.At)
		}
	}
	slices.Sort(times)
	for i := 1; i < len(times); i++ {
		from := times[i-1]
		if gap := times[i] - from; gap >= time.Second {
			c.Stalls = append(c.Stalls, fmt.Sprintf("no write was acknowledged for %v, from %v (%s UTC)",
				gap.Round(time.Millisecond), from.Round(time.Millisecond), c.Header.Start.Add(from).UTC().Format(time.TimeOnly)))
		}
	}
}
