package route

import (
	"math"
	"time"
)

// Resting is what a router that has no connection and nothing to send knows of its link: more than
// [Memory], and in 24 bytes. It leaves out which other edges have failed, and the order in which to try them.
type Resting struct {
	mean, deviation uint32 // microseconds
	lossyUntil      uint32 // seconds
	idleSince       uint16 // minutes
	edge            uint16 // as Memory.Edge
	answers         uint16
	scouts          uint8
	shrunk, refused uint8
	strain          uint8
	measured        bool
}

// RestingOn returns the state of a router that has measured a round trip, and will choose its edge at random.
func RestingOn(trip time.Duration) Resting {
	micros := uint32(max(1, min(trip, maxTrip).Microseconds()))
	return Resting{mean: micros, deviation: micros / 2, measured: true}
}

// Rest returns the router's state, if it would send the next request, which comes at until, as a plain datagram.
func (r *Router) Rest(until time.Duration) (Resting, bool) {
	d, p := &r.datagrams, &r.pace
	if r.stream.up() || len(r.dialer.dials) > 0 || r.streamWantedAt() <= r.now || d.hinted || d.confirming || max(d.narrowUntil, d.wholeUntil) > until {
		return Resting{}, false
	}
	home := r.edges.home
	if d.better != none {
		home = d.better
	}
	return Resting{
		mean: uint32(p.mean.Microseconds()), deviation: uint32(p.deviation.Microseconds()), measured: p.measured, strain: p.strain,
		lossyUntil: uint32(d.lossyUntil / time.Second), shrunk: d.shrunk, refused: d.refused,
		idleSince: uint16(min(min(d.idleSince, r.now)/time.Minute, math.MaxUint16)),
		edge:      uint16(home + 1), answers: uint16(min(d.answers, math.MaxUint16)), scouts: uint8(min(d.scouts, math.MaxUint8)),
	}, true
}

// Wake gives a new router the state that Rest returned.
func (r *Router) Wake(s Resting) {
	d := &r.datagrams
	r.pace = pacer{mean: time.Duration(s.mean) * time.Microsecond, deviation: time.Duration(s.deviation) * time.Microsecond, measured: s.measured, strain: s.strain}
	d.lossyUntil, d.shrunk, d.refused = time.Duration(s.lossyUntil)*time.Second, s.shrunk, s.refused
	d.answers, d.scouts, d.idleSince = int(s.answers), int(s.scouts), time.Duration(s.idleSince)*time.Minute
	if s.edge > 0 && int(s.edge) <= len(r.edges.order) {
		r.edges.home = int(s.edge) - 1
	}
}
