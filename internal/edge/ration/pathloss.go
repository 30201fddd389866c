package ration

import (
	"math"
	"slices"
	"time"
)

// A path loses its share of packets whatever the edge does. A full interface loses more with the load, and none once that
// has been cut far enough. So the least that the links have lately lost is the paths' own, and only a rise above it is a sign.
const (
	// That is the least of the last spans, each of spanTime and spanSegments or more. Open connections keep an interface full for seconds after a cut.
	spans, spanTime, spanSegments = 5, 2 * time.Second, 300
	// Paths may have turned lossy just now. So they are granted grantedLoss, unless there has been a rise within forgetAfter.
	// They never have more than mostOwnLoss, or else a long overload could become the measure of the next.
	grantedLoss, mostOwnLoss = 0.02, 0.08
	// The repeats of about a second have risen if they pass riseFactor times the paths' own by more than riseDeviations of those.
	riseFading, riseFactor, riseDeviations = 0.95, 1.5, 3
)

// A pathLoss tells the links' usual repeats from a rise.
type pathLoss struct {
	recent     fading
	span       Packets
	spanBegan  time.Duration
	shares     [spans]float64 // the oldest first
	risen      bool
	heavy      bool          // the repeats are a heavyLoss and riseFactor times the paths' own, perhaps by chance
	confirmed  bool          // see confirm
	risenUntil time.Duration // see grantedLoss
}

// take takes the segments of a sample.
func (l *pathLoss) take(now time.Duration, segments Packets) {
	if segments == (Packets{}) {
		return // links that wait to repeat a segment say nothing new
	}
	l.recent.add(segments, riseFading)
	l.span.Add(segments)
	if all := l.span.all(); all >= spanSegments && now-l.spanBegan >= spanTime {
		copy(l.shares[:], l.shares[1:])
		l.shares[spans-1] = float64(l.span.Lost+1) / float64(all) // a span may have been lucky
		l.span, l.spanBegan = Packets{}, now
	}
	least := slices.Min(l.shares[:])
	if now >= l.risenUntil {
		least = max(least, grantedLoss)
	}
	all := l.recent.passed + l.recent.lost
	l.heavy = l.recent.lost > max(riseFactor*least, heavyLoss)*all+1
	l.confirmed = l.confirmed && l.recent.lost > riseFactor*max(least, grantedLoss)*all
	expected := min(least, mostOwnLoss) * all
	if l.risen = l.confirmed || l.recent.lost > riseFactor*expected+riseDeviations*math.Sqrt(expected)+1; l.risen {
		l.risenUntil = now + forgetAfter
	}
}

// confirm says that handshakes miss packets, and whether that is new. A full interface leaves the links too few segments
// to rule chance out. So heavy repeats are a rise beside a new loss, and a heavy rise lasts until they are back near the paths' own.
func (l *pathLoss) confirm(isNew bool) {
	if l.heavy && (l.risen || isNew) {
		l.risen, l.confirmed = true, true
	}
}

// accept takes a share for the paths' own, until spans show a lesser one.
func (l *pathLoss) accept(share float64) {
	for i := range l.shares {
		l.shares[i] = max(share, grantedLoss)
	}
}
