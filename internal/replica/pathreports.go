package replica

import (
	"slices"
	"time"

	"corvale.example/harrowgate/internal/proto/wire"
)

// A replica answers each edge's tests of its path, and tells it whether another edge's is sound. See package uplink.
const (
	// soundFor is how long an edge's word on its own path counts. It sends a test four times a second.
	soundFor = 600 * time.Millisecond
	// An edge whose tests do not arrive gets a report in each reportEvery all the same.
	reportEvery = 300 * time.Millisecond
)

// pathTests is what a link's tests have said.
type pathTests struct {
	last       wire.PathTest
	lastAt     time.Duration
	reportedAt time.Duration
	begun      bool
}

func (s *edges) takePathTest(now time.Duration, from *Edge, m *wire.PathTest) {
	from.path = pathTests{last: *m, lastAt: now, begun: true}
	s.reportPath(now, from, wire.PathReport{Answers: true, Padded: m.Padded})
}

// lossy reports whether some edge says that its path to this replica loses packets.
func (s *edges) lossy() bool {
	return slices.ContainsFunc(s.list, func(e *Edge) bool { return e.path.last.Lossy })
}

func (s *edges) reportPathIfDue(now time.Duration, to *Edge) {
	if to.path.begun && now-to.path.reportedAt >= reportEvery {
		s.reportPath(now, to, wire.PathReport{})
	}
}

func (s *edges) reportPath(now time.Duration, to *Edge, m wire.PathReport) {
	for _, e := range s.list {
		if e != to && e.path.last.Sound && now-e.path.lastAt < soundFor {
			m.Sound, m.Rate = true, max(m.Rate, e.path.last.Rate)
		}
	}
	to.path.reportedAt = now
	if to.send != nil {
		to.send(m.Append(nil))
	}
}
