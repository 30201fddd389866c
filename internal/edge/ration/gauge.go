package ration

import (
	"math"
	"time"
)

const (
	// heavyLoss is a share of lost packets that no stream bears. Only that cuts the rate at first, and only if it lasts for
	// lastingSamples. A machine that pauses, or a stream that fills the interface by itself, loses less or more briefly.
	heavyLoss      = 0.1
	lastingSamples = 3

	// A loss cuts the limit to this share of the rate that got through, which is then called the knee.
	afterHeavy, afterLight = 0.8, 0.94
	// No cut takes the knee below leastKnee replies a second.
	leastKnee = 100
	// A light loss above the knee moves that kneeGain of the way, or more if it was far above.
	kneeGain = 0.3
	// The streams are slow in a heavy loss, so light losses then find how much room they need: up to streamsRoom.
	// A light loss that outlasts that is not of this edge's making.
	streamsRoom = 0.4

	// A driver that drops burstLoss of the packets may only have too short a queue for a burst. A limit of burstRoom times the rate spreads those.
	burstLoss, burstRoom = 0.01, 1.25

	// The limit follows the curve of CUBIC (RFC 9438): it returns to the knee, lingers there, and then rises ever faster.
	// The return takes firstReturn and twice the sign's lag. Each loss that confirms the knee doubles that, up to lastReturn.
	firstReturn, lastReturn = 200 * time.Millisecond, 4 * time.Second
	// It then takes as long, but at most slowestRise, to rise as far above the knee as a light loss puts it below.
	slowestRise = time.Second
	// The limit ends when it has grown to outgrown times the knee, or has not been used for forgetAfter.
	outgrown    = 4
	forgetAfter = 30 * time.Second
	// It counts as used while the replies reach usedShare of it.
	usedShare = 0.85
	// The usual rate is a mean of about usualSamples. Little gets through in an outage, whatever the interface could
	// carry. So a heavy loss takes the knee no lower than the usual rate, and that by usualFading.
	usualSamples, usualFading = 40, 0.92
	// Under a limit it is a mean of limitedSamples, since the limit grows only so fast.
	limitedSamples = 10
	// Replies surge when they are surge times the usual rate. A loss of unknown size then divides them by at most deepestSurge.
	surge, deepestSurge = 1.3, 3
)

// A Gauge estimates how many replies a second the interface carries beside the servers' streams.
type Gauge struct {
	signs     signs
	suspicion suspicion
	brake     brake

	limit float64 // 0 for none
	usual float64 // the rate of replies in samples without loss

	knee, backOff float64
	least         float64       // the lowest knee that a light loss may set
	bearsLight    bool          // a light loss has outlasted that
	returns       time.Duration // see firstReturn
	used          time.Duration // for how long the limit has been used since the last cut
	usedAt        time.Duration
	probedAt      time.Duration
	earlyLosses   int // in a row, that followed a cut at once
	heavySamples  int // in a row
}

// NewGauge returns a gauge that has no limit yet.
func NewGauge(m Machine) *Gauge { return &Gauge{signs: signs{machine: m}} }

// Limit returns the replies that may leave in a second, or 0 for any number.
func (g *Gauge) Limit() float64 {
	if g.brake.limit == 0 {
		return g.limit
	}
	return min(g.limit, g.brake.limit)
}

// Probes reports whether the edge should now send something small to each host, since only a stream that sends can show a loss.
// The caller asks just after it has sent replies, when the interface is fullest.
func (g *Gauge) Probes(now time.Duration) bool {
	if now >= g.signs.waryUntil || now-g.probedAt < probeEvery {
		return false
	}
	g.probedAt = now
	return true
}

// Tick takes the counts so far: of the replies that the kernel has taken, and of the times that it has refused one.
// It reports whether it has found a heavy loss.
func (g *Gauge) Tick(now time.Duration, sent, refusals uint64) (overflowed bool) {
	s, ok := g.signs.tick(now, sent, refusals, g.usual, g.limit > 0)
	if !ok {
		return false
	}
	if g.limit == 0 {
		g.brake.idle(s)
	} else if g.brake.take(s, g.knee) {
		g.signs.beWary(now)
	}
	if g.heavySamples++; s.loss < heavyLoss {
		g.heavySamples = 0
	}
	if g.limit > 0 && s.rate >= g.limit*usedShare && !s.stalled {
		g.used, g.usedAt = g.used+s.length, now
		g.signs.beWary(now)
	}
	if g.limit == 0 {
		g.suspicion = suspicion{}
	} else if g.brake.limit > 0 {
		g.suspicion.queued()
	}
	verdict := g.suspicion.take(now, s, g.signs.links.background.share())
	if verdict == endLimit {
		g.signs.acceptLoss(now, g.suspicion.seen)
		g.limit = 0
		return false
	}
	switch used := g.limit > 0 && now-g.usedAt <= s.length+s.lag; {
	case s.disowned && s.loss == 0:
		g.limit = 0
	case s.stale:
	case s.loss > 0 && s.lag > 0 && g.believesRepeats(now, s) && max(s.rate, g.signs.recent) > g.usual*surge:
		g.loseInSurge(now, s)
	case s.loss >= heavyLoss && s.lag > 0:
		s.through = min(s.rate, g.usual)
		fallthrough
	case g.heavySamples >= lastingSamples:
		g.loseHeavily(now, s)
		return true
	case verdict == lowerLimit:
		g.cut(now, s, g.limit*afterLight, 1)
	case s.loss > 0 && used && !g.bearsLight:
		g.loseLightly(now, s)
	case s.loss >= burstLoss && s.lag == 0 && s.through < s.rate && g.limit == 0:
		g.cut(now, s, max(g.usual, g.signs.recent)*burstRoom, 1)
		g.bearsLight = true
	case !s.stalled:
		if s.clean {
			g.learnUsual(s.rate)
		}
		g.grow(now)
	}
	return false
}

func (g *Gauge) learnUsual(rate float64) {
	if g.limit > 0 {
		g.usual += (rate - g.usual) / limitedSamples
	} else {
		g.usual += (rate - g.usual) / usualSamples
	}
}

// believesRepeats reports whether repeats in a surge are taken for a full interface. Lossy paths between the servers give the
// same repeats. So once a cut has been made, or has failed to end them, replies must be missing too, or the links must have stalled.
// If the paths' own loss is known, a rise above that will do too.
func (g *Gauge) believesRepeats(now time.Duration, s sample) bool {
	if g.signs.lossy(now) {
		return s.missed || s.stalled || s.risen
	}
	return s.missed || s.stalled || g.limit == 0 || g.bearsLight
}

// loseInSurge takes a loss of unknown size. The interface then carries something between the usual rate and the present one.
func (g *Gauge) loseInSurge(now time.Duration, s sample) {
	rate := max(s.rate, g.signs.recent)
	safe := max(g.usual, rate/deepestSurge)
	knee := math.Sqrt(safe * rate)
	g.begin(safe)
	if !s.missed && !s.stalled { // the repeats alone do not justify going lower
		g.least = knee * (1 - streamsRoom)
	}
	g.cut(now, s, knee, safe/knee)
}

func (g *Gauge) loseHeavily(now time.Duration, s sample) {
	knee := max(s.through, g.usual, leastKnee)
	g.usual *= usualFading
	g.begin(knee)
	g.cut(now, s, knee, afterHeavy)
}

// begin begins the search for the streams' room anew, from a rate of replies.
func (g *Gauge) begin(from float64) {
	g.least, g.bearsLight, g.returns, g.earlyLosses = from*(1-streamsRoom), false, 0, 0
}

func (g *Gauge) loseLightly(now time.Duration, s sample) {
	// One sample may have been a pause, in which little got through.
	knee := min(max(s.through, g.limit*afterLight), g.limit)
	switch {
	case knee > g.knee: // The interface's queue has hidden the excess for a while.
		knee, g.returns, g.earlyLosses = max(g.knee+(knee-g.knee)*kneeGain, knee*afterLight*afterLight), 2*g.returns, 0
	case g.used >= g.returns:
		g.returns, g.earlyLosses = 2*g.returns, 0
	case s.lag > 0 && g.used < 2*s.lag: // The last cut was too small, and nothing says by how much.
		knee, g.earlyLosses = knee*math.Pow(afterLight, float64(g.earlyLosses)), g.earlyLosses+1
		fallthrough
	default:
		g.returns /= 2
	}
	if g.knee <= g.least {
		g.bearsLight, g.returns, g.used = true, firstReturn+2*s.lag, 0
		return
	}
	g.cut(now, s, max(knee, g.least), afterLight)
}

func (g *Gauge) cut(now time.Duration, s sample, knee, backOff float64) {
	g.returns = min(max(g.returns, firstReturn+2*s.lag), lastReturn)
	if g.limit == 0 {
		g.suspicion.begin(now, s.lag > 0)
	}
	if s.lag > 0 {
		g.suspicion.cut(now, backOff < afterLight)
	}
	g.knee, g.backOff, g.limit = knee, backOff, knee*backOff
	g.used, g.usedAt = 0, now
	g.signs.cut(now)
}

func (g *Gauge) grow(now time.Duration) {
	if g.limit == 0 {
		return
	}
	x, scale := float64(g.used-g.returns)/float64(min(g.returns, slowestRise)), 1-afterLight
	if x < 0 {
		x, scale = float64(g.used-g.returns)/float64(g.returns), 1-g.backOff
	}
	if g.suspicion.onTrial() {
		x = min(x, 0)
	}
	if g.limit = g.knee * (1 + scale*x*x*x); g.limit > g.knee*outgrown || now-g.usedAt > forgetAfter {
		g.limit = 0
	}
}
