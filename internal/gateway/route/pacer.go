package route

import "time"

const (
	// minSlack is the least time that an answer may be late before its request
	// is repeated. It rides out a batch, a checkpoint or a quick failover, and
	// keeps an overloaded cluster from being sent everything twice.
	minSlack = 150 * time.Millisecond
	// A datagram needs less, since its edge says "held" after 50 ms. That leaves too little
	// for the error of a stale estimate, by which a third of a fleet's meters once sent everything twice.
	minDatagramSlack = 80 * time.Millisecond
	// unknownTimeout is the timeout before anything is known of the link.
	unknownTimeout = time.Second
	// maxBackedOff caps the backed-off timeout of a fast link.
	maxBackedOff = 3 * time.Second
	// maxBackoffSteps is more than it takes to reach that cap.
	maxBackoffSteps = 10
	// On a link slower than slowTrip, a request is repeated slowRepeats times
	// before its timeout grows. Those repeats are still over a round trip apart.
	slowTrip    = time.Second
	slowRepeats = 2
	// maxTrip is the longest round trip that is believed. A longer one more
	// likely spans a suspension of the device.
	maxTrip = 15 * time.Second
	// byteTime is added to a stream's timeout for each byte in flight.
	byteTime = 2 * time.Microsecond
)

// A pacer estimates the round trip as TCP does (RFC 6298).
type pacer struct {
	mean, deviation time.Duration
	measured        bool  // by a request, and not just guessed
	stale           bool  // the gateway has had no answer since a long pause
	backoff         uint8 // timeouts since the last sample
	strain          uint8 // steps of back-off that outlast an answer by datagram
	noise           uint8 // this many 2048ths of a timeout are added to it
}

// guess starts the estimate anew, unless the trip agrees with what was measured.
func (p *pacer) guess(trip time.Duration) {
	p.backoff = 0
	if trip <= maxTrip && (!p.measured || trip > p.base()) {
		*p = pacer{mean: max(trip, 1), deviation: trip / 2}
	}
}

// doubtful reports that only a guess says that the link is slow. The device may have slept during that handshake.
func (p *pacer) doubtful() bool { return !p.measured && p.mean > slowTrip }

// bound takes a time within which a round trip has been made.
func (p *pacer) bound(trip time.Duration) {
	if p.doubtful() && trip < p.mean {
		p.mean, p.deviation = max(trip, 1), trip/2
	}
}

func (p *pacer) sample(trip time.Duration) {
	if trip > maxTrip {
		return
	}
	// An answer far later than expected has more likely waited out a freeze at either end.
	// A link that has really become slow is learnt in a few more samples.
	if p.mean != 0 {
		trip = min(trip, 2*p.base())
	}
	if !p.measured {
		*p = pacer{mean: max(trip, 1), deviation: trip / 2, measured: true}
		return
	}
	p.deviation += ((trip - p.mean).Abs() - p.deviation) / 4
	p.mean += (trip - p.mean) / 8
	p.backoff = 0
}

func (p *pacer) timedOut(noise uint8) { p.backoff, p.noise = min(p.backoff+1, maxBackoffSteps), noise }

// base is how long an answer on a stream may take without being late.
func (p *pacer) base() time.Duration {
	return p.mean + max(min(4*p.deviation, max(p.mean, slowTrip)), p.mean/2, minSlack)
}

// datagramBase is the same for a datagram. Every reply to one is a sample, so a
// repeat that comes too soon does not blind the estimate, and can be risked.
func (p *pacer) datagramBase() time.Duration {
	if p.mean == 0 {
		return unknownTimeout
	}
	least := minDatagramSlack
	if p.stale {
		least = minSlack
	}
	return p.mean + max(min(4*p.deviation, p.mean, max(p.mean/2, slowTrip)), p.mean/4, least)
}

func (p *pacer) timeout(datagram bool) time.Duration {
	base, q := p.base(), *p
	if datagram {
		base, q.backoff = p.datagramBase(), q.backoff+p.strain
	}
	if p.mean > slowTrip {
		q.backoff -= min(q.backoff, slowRepeats)
	}
	return q.grown(base, max(maxBackedOff, 2*base))
}

// grown adds half to a wait for each timeout. Doubling would make the rare
// second and third loss in a row dominate the worst wait.
func (p *pacer) grown(wait, limit time.Duration) time.Duration {
	for range p.backoff {
		wait += wait / 2
	}
	wait = min(wait, limit)
	return wait + wait/2048*time.Duration(p.noise)
}
