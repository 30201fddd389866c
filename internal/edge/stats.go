package edge

import (
	"time"

	"corvale.example/harrowgate/internal/edge/uplink"
	"corvale.example/harrowgate/internal/proto/wire"
)

// Stats is an edge's state at one moment, and its counts since it started.
type Stats struct {
	Primary int         `json:"primary"` // -1 if there is none
	View    uint64      `json:"view"`
	Commit  wire.Commit `json:"commit"`
	Links   int         `json:"links"` // replicas heard from

	Connections       int   `json:"connections"`
	PendingBytes      int   `json:"pending_bytes"`
	BacklogBytes      int   `json:"backlog_bytes"`     // of those, waiting for their share
	Backlogs          int   `json:"backlogs"`          // credentials with such bytes
	Grant             int   `json:"bulk_window_bytes"` // what the primary lets it have unanswered
	WaitingBytes      int   `json:"waiting_bytes"`
	Waiting           int   `json:"waiting"` // registrations in the queue
	LongestWaitMillis int64 `json:"longest_wait_ms"`
	UnansweredMillis  int64 `json:"unanswered_ms"` // how long its oldest batch has awaited a primary's answer
	Credits           int   `json:"credits"`

	Requests       uint64 `json:"requests"` // submits, closes and positions
	Applied        uint64 `json:"applied"`  // writes
	Logged         uint64 `json:"logged"`   // writes, whatever became of them
	Reads          uint64 `json:"reads"`
	Batches        uint64 `json:"batches"`
	Copied         uint64 `json:"copied"`      // batches that backups were sent too
	Resubmitted    uint64 `json:"resubmitted"` // batches
	RetriesDropped uint64 `json:"retries_dropped"`
	Held           uint64 `json:"held"`
	Backlogged     uint64 `json:"backlogged"`
	Probes         uint64 `json:"probes"`
	Queued         uint64 `json:"queued"`
	Contested      uint64 `json:"contested"`
	Overloaded     uint64 `json:"overloaded"`
	Ignored        uint64 `json:"ignored"`
	PutOff         uint64 `json:"put_off"`
	Throttled      uint64 `json:"throttled"`
	BadFrames      uint64 `json:"bad_frames"`
	Reaped         uint64 `json:"reaped"`
	Dismissed      uint64 `json:"dismissed"`

	// Unsplittable lists the readers that a split would stop.
	Unsplittable []Unsplittable `json:"unsplittable,omitempty"`

	AnswerTimes uplink.Histogram `json:"-"`
}

// Stats returns the edge's state and counts.
func (c *Core) Stats(now time.Duration) Stats {
	s, up := c.stats, c.Uplink.Stats()
	s.Primary, s.View, s.Commit, s.Links = up.Primary, up.View, c.Uplink.Commit(), up.Links
	s.Batches, s.Copied, s.Resubmitted, s.AnswerTimes = up.Batches, up.Copied, up.Resubmitted, up.AnswerTimes
	s.PendingBytes, s.WaitingBytes = c.commands.pendingBytes(), c.commands.waitingBytes
	s.Connections, s.Unsplittable = c.Connections(), c.unsplittable.list(now)
	q := &c.commands.queue
	s.BacklogBytes, s.Backlogs, s.Backlogged, s.Grant = q.bytes, q.flows, q.waited, c.Uplink.Grant()
	s.UnansweredMillis = c.Uplink.Unanswered(now).Milliseconds()
	s.Waiting, s.Credits = c.admission.queue.Len(), c.admission.credits
	if front := c.admission.queue.first(); front != nil {
		s.LongestWaitMillis = (now - front.applicant.waitingSince).Milliseconds()
	}
	return s
}
