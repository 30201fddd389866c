package gateway

import "time"

const (
	// minSlack is the least time that an answer may be late before its request
	// is repeated. It rides out a batch, a checkpoint or a quick failover, and
	// keeps an overloaded cluster from being sent everything twice.
	minSlack = 150 * time.Millisecond
	// maxBackedOff caps the backed-off timeout of a fast link.
	maxBackedOff = 3 * time.Second
	// maxBackoffSteps is more than it takes to reach that cap.
	maxBackoffSteps = 10
	// maxTrip is the longest round trip that is believed. A longer one more
	// likely spans a suspension of the device.
	maxTrip = 15 * time.Second
	// handshakeTrips is the number of round trips from a dial to the greeting.
	handshakeTrips = 3
)

// A pacer estimates the round trip as TCP does (RFC 6298).
type pacer struct {
	mean, deviation time.Duration
	measured        bool // by a request, and not just guessed from a handshake
	backoff         int  // timeouts since the last sample
}

// guess starts the estimate from a handshake, unless it agrees with the last.
func (p *pacer) guess(handshake time.Duration) {
	p.backoff = 0
	if trip := handshake / handshakeTrips; trip <= maxTrip && (!p.measured || trip > p.base()) {
		*p = pacer{mean: trip, deviation: trip / 2}
	}
}

// sample takes the round trip of a request that was sent only once.
func (p *pacer) sample(trip time.Duration) {
	if trip > maxTrip {
		return
	}
	if !p.measured {
		*p = pacer{mean: trip, deviation: trip / 2, measured: true}
		return
	}
	p.deviation += ((trip - p.mean).Abs() - p.deviation) / 4
	p.mean += (trip - p.mean) / 8
	p.backoff = 0
}

func (p *pacer) timedOut() { p.backoff = min(p.backoff+1, maxBackoffSteps) }

func (p *pacer) base() time.Duration { return p.mean + max(4*p.deviation, p.mean/2, minSlack) }

// timeout grows by half with each timeout. Doubling would make the rare second
// and third loss in a row dominate the worst wait.
func (p *pacer) timeout() time.Duration {
	d := p.base()
	limit := max(maxBackedOff, 2*d)
	for range p.backoff {
		d += d / 2
	}
	return min(d, limit)
}
