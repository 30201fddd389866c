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

// NewGauges returns gauges that have no limits yet. handshakes returns the segments that all handshakes so far have delivered and repeated.
func NewGauges(m Machine, handshakes func() Packets) Gauges {
	shared := &sharedLinks{Machine: m}
	return Gauges{NewGauge(shared), &Gauge{signs: signs{machine: dialSigns{shared, handshakes}, ofDials: true}}}
}

// Tick is Gauge.Tick, and also takes the count of dials that have been answered. It reports which gauge has found a heavy loss.
func (g Gauges) Tick(now time.Duration, sent, dials, refusals uint64) (ofReplies, ofDials bool) {
	return g.Replies.Tick(now, sent, refusals), g.dials.Tick(now, dials*packetsPerDial, refusals)
}

// Probes is Gauge.Probes.
func (g Gauges) Probes(now time.Duration) bool {
	return g.Replies.Probes(now) || g.Replies.signs.waryUntil <= now && g.dials.Probes(now)
}

// DialLimit returns the dials that may be answered in a second, or 0 for any number.
func (g Gauges) DialLimit() float64 { return g.dials.Limit() / packetsPerDial }

// sharedLinks keeps the links' last counts and delay for the second gauge, whose samples end in the same ticks.
type sharedLinks struct {
	Machine
	last       map[string]Packets
	delay      time.Duration
	delayKnown bool
}

func (s *sharedLinks) Links() map[string]Packets {
	s.last = s.Machine.Links()
	return s.last
}

func (s *sharedLinks) Delay() (time.Duration, bool) {
	s.delay, s.delayKnown = s.Machine.Delay()
	return s.delay, s.delayKnown
}

type dialSigns struct {
	*sharedLinks
	handshakes func() Packets
}

func (s dialSigns) Links() map[string]Packets { return s.last }

func (s dialSigns) Delay() (time.Duration, bool) { return s.delay, s.delayKnown }

func (s dialSigns) Answers() Packets { return s.handshakes() }
