package ration

import "time"

// A dial costs about packetsPerDial outgoing packets, for its handshake, a write and its close. The kernel repeats those that are lost,
// and a client that is not served dials again. So dials can fill an interface and keep it full, as repeated datagrams can.
const packetsPerDial = 8

// Gauges has a Gauge for an edge's replies, and another for the dials that it answers. Both go by the same signs.
type Gauges struct {
	Replies *Gauge
	dials   *Gauge
}

// NewGauges returns gauges that have no limits yet.
func NewGauges(m Machine) Gauges {
	shared := &sharedLinks{Machine: m}
	return Gauges{NewGauge(shared), NewGauge(dialSigns{shared})}
}

// Tick is Gauge.Tick, and also takes the count of dials that have been answered.
func (g Gauges) Tick(now time.Duration, sent, dials, refusals uint64) (overflowed bool) {
	overflowed = g.Replies.Tick(now, sent, refusals)
	g.dials.Tick(now, dials*packetsPerDial, refusals)
	return overflowed
}

// Probes is Gauge.Probes.
func (g Gauges) Probes(now time.Duration) bool {
	return g.Replies.Probes(now) || g.Replies.signs.waryUntil <= now && g.dials.Probes(now)
}

// DialLimit returns the dials that may be answered in a second, or 0 for any number.
func (g Gauges) DialLimit() float64 { return g.dials.Limit() / packetsPerDial }

// sharedLinks keeps the links' last counts for the second gauge, whose samples end in the same ticks.
type sharedLinks struct {
	Machine
	last map[string]Packets
}

func (s *sharedLinks) Links() map[string]Packets {
	s.last = s.Machine.Links()
	return s.last
}

type dialSigns struct{ *sharedLinks }

func (s dialSigns) Links() map[string]Packets { return s.last }

// Answers has none, since an edge does not learn which of a handshake's packets were missed.
func (dialSigns) Answers() Packets { return Packets{} }
