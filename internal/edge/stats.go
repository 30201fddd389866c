package edge

import "time"

// Stats is an edge's state at one moment, and its counts since it started.
type Stats struct {
	Primary int    `json:"primary"` // -1 if there is none
	View    uint64 `json:"view"`
	Commit  uint64 `json:"commit"`
	Links   int    `json:"links"` // replicas heard from

	Connections       int   `json:"connections"`
	PendingBytes      int   `json:"pending_bytes"`
	WaitingBytes      int   `json:"waiting_bytes"`
	Waiting           int   `json:"waiting"` // registrations in the queue
	LongestWaitMillis int64 `json:"longest_wait_ms"`
	Credits           int   `json:"credits"`

	Requests       uint64 `json:"requests"` // submits, closes and positions
	Applied        uint64 `json:"applied"`  // writes
	Reads          uint64 `json:"reads"`
	Batches        uint64 `json:"batches"`
	Resubmitted    uint64 `json:"resubmitted"` // batches
	RetriesDropped uint64 `json:"retries_dropped"`
	Held           uint64 `json:"held"`
	Probes         uint64 `json:"probes"`
	Queued         uint64 `json:"queued"`
	Contested      uint64 `json:"contested"`
	Overloaded     uint64 `json:"overloaded"`
	Throttled      uint64 `json:"throttled"`
	BadFrames      uint64 `json:"bad_frames"`
	Reaped         uint64 `json:"reaped"`

	AnswerTimes Histogram `json:"-"`
}

// A Histogram counts commands by how long their batch took, from its first
// command to the primary's answer.
type Histogram struct {
	// Counts[i] took at most Bound(i), and more than Bound(i-1).
	Counts  [16]uint64
	Count   uint64 // slower ones included
	Seconds float64
}

// Bound returns the longest time that Counts[i] includes.
func (*Histogram) Bound(i int) time.Duration { return 500 * time.Microsecond << i }

func (h *Histogram) add(took time.Duration, commands int) {
	n := uint64(commands) //nolint:gosec // A count.
	h.Count += n
	h.Seconds += took.Seconds() * float64(n)
	for i := range h.Counts {
		if took <= h.Bound(i) {
			h.Counts[i] += n
			return
		}
	}
}

// Stats returns the edge's state and counts.
func (c *Core) Stats(now time.Duration) Stats {
	s := c.stats
	s.Primary, s.View, s.Commit = c.cluster.primary, c.cluster.view, c.cluster.commit
	for i := range c.cluster.replicas {
		if c.cluster.replicas[i].up {
			s.Links++
		}
	}
	s.PendingBytes, s.WaitingBytes = c.outbox.bytes, c.waitingBytes
	s.Waiting, s.Credits = c.admission.queue.Len(), c.admission.credits
	if front := c.admission.queue.first(); front != nil {
		s.LongestWaitMillis = (now - front.applicant.waitingSince).Milliseconds()
	}
	return s
}
