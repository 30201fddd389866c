package consumer

import (
	"cmp"
	"time"
)

// On a slow link a large answer keeps its records from the program, keeps commits waiting behind it, and is wasted if its
// connection ends. So a track halves its answers, and its stretches, until one arrives in about answerTime.
const (
	answerTime = 500 * time.Millisecond
	// fullAnswer is what an edge sends unless it is asked for less.
	fullAnswer = 1 << 20
	// maxHalvings makes slowLinkBytes of that.
	maxHalvings = 6
)

// A sizing is how often a track has halved its answers.
type sizing struct {
	halvings int
	asked    int // those of the present fetch
}

// measure follows an answer that took so long from its first byte to its last.
func (s *sizing) measure(size int, took time.Duration) {
	switch {
	case took > 2*answerTime:
		for fits := int(float64(size) * float64(answerTime) / float64(took)); s.halvings < maxHalvings && fullAnswer>>s.halvings > fits; {
			s.halvings++
		}
	case took < answerTime/4 && size >= fullAnswer>>s.halvings/2 && s.asked == s.halvings:
		s.halvings = max(0, s.halvings-2)
	}
}

// maxBytes returns wire.Fetch.MaxBytes for a new fetch, given what the owner allows.
func (s *sizing) maxBytes(allowed uint32) uint32 {
	if s.asked = s.halvings; s.halvings == 0 {
		return allowed
	}
	return min(cmp.Or(allowed, fullAnswer), fullAnswer>>s.halvings)
}

// outdated reports whether the present fetch asks for another size, and so should not be continued.
func (s *sizing) outdated() bool { return s.asked != s.halvings }
