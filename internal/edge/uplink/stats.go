package uplink

import "time"

// Stats is an uplink's state at one moment, and its counts since it started.
type Stats struct {
	Primary int // or NoReplica
	View    uint64
	Links   int // replicas heard from

	Batches     uint64
	Copied      uint64 // of those, the ones that backups were sent too
	Resubmitted uint64 // batches
	WentBack    uint64 // times that the replicas proved to have lost what the edge had heard of
	AnswerTimes Histogram
}

// Stats returns the uplink's state and counts.
func (u *Uplink) Stats() Stats {
	s := u.stats
	s.Primary, s.View = u.cluster.primary, u.cluster.view
	for i := range u.cluster.replicas {
		if u.cluster.replicas[i].up {
			s.Links++
		}
	}
	return s
}

// A Histogram counts commands by how long their batch took, from the arrival of its
// oldest command to the primary's answer.
type Histogram struct {
	// Counts[i] took at most Bound(i), and more than Bound(i-1).
	Counts  [16]uint64
	Count   uint64 // slower ones included
	Seconds float64
}

// Bound returns the longest time that Counts[i] includes.
func (*Histogram) Bound(i int) time.Duration { return 500 * time.Microsecond << i }

func (h *Histogram) add(took time.Duration, commands int) {
	n := uint64(commands)
	h.Count += n
	h.Seconds += took.Seconds() * float64(n)
	for i := range h.Counts {
		if took <= h.Bound(i) {
			h.Counts[i] += n
			return
		}
	}
}

// BatchesSent counts the sendings of batches. A command has not left the edge
// for as long as this is what it was when the command was added.
func (u *Uplink) BatchesSent() uint64 { return u.stats.Batches }
