// Package grant decides, without I/O, how many bytes each edge may have on their way
// through the primary's pipeline: the log, the quorum and the state machine.
//
// Whatever has entered the pipeline delays every later write, so it should hold just
// enough to stay busy. The rest waits at the edges, which can put it in order.
//
// The Controller works in rounds of one trip through the pipeline, and judges each by its
// quickest trip, since only a standing queue slows them all. It aims for trips that take
// Slack longer than in an empty pipeline. While they are quicker, it raises the grants of
// edges that have writes waiting. While they are slower, it lowers all grants in proportion.
package grant

import (
	"cmp"
	"slices"
	"time"
)

// Slack is the queueing that the pipeline may add to a write, beside a quarter of an
// empty pipeline's trip. Less would let it run dry whenever a machine hesitates.
const Slack = 10 * time.Millisecond

const (
	// No grant changes by more than mostChange times in a round.
	mostChange = 2
	// An edge that has nothing waiting keeps headroom times what it uses, so that it can absorb
	// a burst. It loses one part in fadeRounds of any more in each round.
	headroom   = 3
	fadeRounds = 32
	// The edges together have at least leastBytes, unless the pipeline is smaller.
	leastBytes = 32 << 10
	// No grant grows beyond what its edge delivers in longestLoop.
	longestLoop = 250 * time.Millisecond
	// The exception is an edge that is starved of processor time, which sends its whole grant at once and
	// then falls silent for longer than that. Up to starvedBytes, such a burst may double a grant, and silence does not lower it.
	starvedBytes = 256 << 10

	// The trip through an empty pipeline is measured anew after slowRounds in a row that
	// were too slow, and every remeasureRounds if it matters. Grants are cut to a quarter for
	// drainRounds, and the quickest trip of those and echoRounds more is taken.
	slowRounds      = 4
	remeasureRounds = 64
	drainRounds     = 2
	echoRounds      = 3
	// An empty pipeline that has come to take about the wanted trip makes no round too slow, yet has the grants cut without end.
	// So it is measured too after cutRounds have held writes back, and after twice as many each time that it is found as it was.
	cutRounds, mostCutRounds = 16, 256

	// A process that is kept from running makes trips long without any queue, and the pipeline must hold what arrives meanwhile.
	// An entry is handed on several times, and waits for the sync before its own, so it may meet pausesInTrip pauses. Those count up to mostPausing.
	pausesInTrip, mostPausing = 3, 150 * time.Millisecond
	// A disk's queue beyond Slack/2 takes diskQueueWeight times as much off that allowance, so none is left at 24 ms.
	diskQueueWeight = 8

	// The primary takes about one small batch in each batchEvery, from all edges together.
	batchEvery = 200 * time.Microsecond

	// The load is heavy from heavyRate bytes a second, until it has fallen to three quarters of that.
	// The primary must send each byte twice unless edges send copies, and twice that rate fills 1 Gbit/s.
	heavyRate = 48 << 20
)

// A Share is what the Controller knows of one edge. The zero Share has no grant yet.
type Share struct {
	bytes  float64 // its grant
	inside int     // its bytes in the pipeline
	most   int     // of those, in this round; or so far, while it has no grant

	// Of the batches that have passed in this round: their bytes, and the grant under which the last came.
	passed int
	under  float64
	recent float64 // the bytes that have passed within about longestLoop

	waited time.Duration // how long writes had been waiting there, as its last batch said
	heard  time.Duration // when that came
	since  time.Duration // when they began to wait, which is more exact
	moved  time.Duration // when a batch last left the pipeline, or found none of the edge's in it
}

// A Batch is an edge's bytes in the pipeline.
type Batch struct {
	share *Share
	bytes int
	under float64
}

// A Controller serves one term of a primary.
type Controller struct {
	// Most bounds a grant.
	Most int
	// Pipeline, if set, is how many bytes the pipeline holds. Grants beyond that only queue in front of it.
	Pipeline int
	// Groups is how many groups share the machines, if that is known.
	Groups int
	// Hesitation is how long the pauses are of the processes that an entry must pass.
	Hesitation time.Duration
	// DiskQueue is how long a write takes for its bytes, at the fullest disk that an entry must pass.
	DiskQueue time.Duration

	shares []*Share
	empty  time.Duration // a trip through the empty pipeline; 0 at first

	began    time.Duration // this round
	quickest time.Duration // trip in it; 0 at first
	rounds   int           // since empty was measured
	slow     int           // of those, the latest in a row that were too slow
	cuts     int           // of those, all that were slower than wanted while writes waited
	patience int           // how many cuts beyond cutRounds are borne
	// measuring is how many rounds of a new measurement are left, and measured its result so far.
	measuring int
	measured  time.Duration
	opening   bool // it is the term's first, for which no grant was cut

	recentRate float64 // bytes a second
	heavy      bool
}

// Add returns the share of a new edge.
func (c *Controller) Add() *Share {
	s := new(Share)
	c.shares = append(c.shares, s)
	return s
}

// Remove forgets an edge.
func (c *Controller) Remove(s *Share) {
	c.shares = slices.DeleteFunc(c.shares, func(other *Share) bool { return other == s })
}

// Enter notes a batch's arrival. waited is how long writes have been waiting at its edge.
func (s *Share) Enter(now time.Duration, bytes int, waited time.Duration) Batch {
	if s.inside == 0 {
		s.moved = now
	}
	s.inside += bytes
	s.since = min(max(s.since, now-2*waited), now-waited) // waited has been rounded down
	s.most, s.waited, s.heard = max(s.most, s.inside), waited, now
	return Batch{share: s, bytes: bytes, under: s.bytes}
}

// Leave notes that the batch has been applied. The zero Batch is nobody's.
func (b Batch) Leave(now time.Duration) {
	if s := b.share; s != nil {
		s.inside, s.passed, s.under, s.moved = s.inside-b.bytes, s.passed+b.bytes, b.under, now
	}
}

// Passed takes the trip of an entry that has just been applied, after its batches have left.
func (c *Controller) Passed(now, trip time.Duration) {
	if c.empty == 0 {
		c.began, c.empty = now-trip, max(trip, 1)
		if trip > Slack/2 { // that may be distance or a queue, so the edges keep an earlier primary's grants for now
			c.measuring, c.measured, c.opening = echoRounds, trip, true
		}
	}
	if c.quickest == 0 || trip < c.quickest {
		c.quickest = max(trip, 1)
	}
	if now-c.began < max(c.quickest, Slack/2) {
		return
	}
	if c.measuring > 0 {
		c.measure()
	} else {
		c.empty = min(c.empty, c.quickest)
		c.resize(now)
	}
	for _, s := range c.shares {
		if s.passed = 0; s.bytes > 0 {
			s.most = s.inside
		}
	}
	c.began, c.quickest = now, 0
}

// wanted returns the trip that is aimed for. A pipeline that takes over Slack/2 even when empty crosses
// sites or slow disks. Its usual trip can be twice its quickest with no queue at all, so it gets more slack.
func (c *Controller) wanted() time.Duration {
	return c.empty + c.empty/4 + Slack + 2*min(max(c.empty-Slack/2, 0), Slack) + c.pausing()
}

// pausing returns the allowance for pauses. It keeps the disks from running dry, so it ends as a queue forms at one.
func (c *Controller) pausing() time.Duration {
	return max(0, min(pausesInTrip*c.Hesitation, mostPausing)-diskQueueWeight*max(0, c.DiskQueue-Slack/2))
}

func (c *Controller) measure() {
	c.measured = min(c.measured, c.quickest)
	c.measuring--
	if c.measuring > 0 {
		return
	}
	c.rounds, c.slow, c.cuts, c.patience = 0, 0, 0, min(2*c.patience+cutRounds, mostCutRounds-cutRounds)
	if (c.measured - c.empty).Abs() > Slack/2 {
		c.rounds, c.patience = remeasureRounds-slowRounds, 0 // the pipeline may not have emptied, so look again soon
	}
	if c.opening {
		c.opening, c.rounds = false, remeasureRounds*3/4 // a term begins with all that has waited for it
	}
	c.empty = c.measured
}

// resize ends a round.
func (c *Controller) resize(now time.Duration) {
	length := now - c.began
	wanted, trip := float64(c.wanted()), float64(c.quickest)
	factor := min(max(wanted/trip, 1.0/mostChange), mostChange)
	c.rounds, c.slow = c.rounds+1, c.slow+1
	if trip <= wanted+float64(Slack/2) {
		c.slow = 0
	}

	mean, busy := c.busyMean()
	least := float64(min(leastBytes, cmp.Or(c.Pipeline, leastBytes)))
	for _, s := range c.shares {
		rate := float64(s.passed) / float64(length)
		s.recent = s.recent*float64(longestLoop)/float64(longestLoop+length) + float64(s.passed)
		if s.bytes == 0 {
			s.bytes = float64(s.most) // it has kept to an earlier primary's grant
		}
		kept := min(s.bytes, starvedBytes)
		switch {
		case s.passed == 0 && (s.inside > 0 || s.waited > 0 && now-s.heard < longestLoop):
		case s.waited > 0 && s.passed > 0:
			c.resizeBusy(s, rate, mean)
		case factor < 1:
			s.bytes *= factor
		default:
			s.bytes = max(s.bytes-s.bytes/fadeRounds, headroom*rate*wanted)
		}
		if s.passed == 0 {
			s.bytes = max(s.bytes, kept)
		}
		if s.heard > 0 {
			s.bytes = min(max(s.bytes, least/float64(len(c.shares))), float64(c.Most))
		}
	}
	c.weigh()
	if busy && trip > wanted {
		c.cuts++
	}
	// A queue that stood for good would pass for the length of the empty pipeline.
	if c.slow >= slowRounds || c.cuts >= cutRounds+c.patience || busy && c.empty > Slack/2 && c.rounds >= remeasureRounds {
		c.measuring, c.measured = drainRounds+echoRounds, c.quickest
	}
}

func (c *Controller) weigh() {
	var recent float64
	for _, s := range c.shares {
		recent += s.recent
	}
	c.recentRate = recent / longestLoop.Seconds()
	// A machine sends its own primary's bytes twice, and relays those of each other group about once.
	rate := c.recentRate * float64(1+max(1, c.Groups)) / 2
	c.heavy = rate >= heavyRate || c.heavy && rate >= heavyRate*3/4
}

// Heavy reports whether so many bytes pass that edges should send the backups copies.
func (c *Controller) Heavy() bool { return c.heavy }

// resizeBusy sets the grant of an edge that has writes waiting. The round's trips tell of
// the grant that its batches came under, and not of any later one.
func (c *Controller) resizeBusy(s *Share, rate, mean float64) {
	wanted, trip, under := float64(c.wanted()), float64(c.quickest), cmp.Or(s.under, s.bytes)
	// Only a part of a far edge's grant is in the pipeline, and only that part should change.
	factor := 1 + min(1, rate*trip/under)*(wanted/trip-1)
	most := max(s.recent, under, min(mostChange*float64(s.passed), starvedBytes))
	s.bytes = min((under+(mean-under)/4)*min(max(factor, 1.0/mostChange), mostChange), most)
}

// busyMean returns the mean grant of the edges that have writes waiting. Each of those is
// drawn towards it, so that they come to have equal shares.
func (c *Controller) busyMean() (mean float64, any bool) {
	count := 0.0
	for _, s := range c.shares {
		if s.waited > 0 && s.passed > 0 {
			mean, count = mean+max(s.under, min(s.bytes, float64(s.most)), 1), count+1
		}
	}
	return mean / max(count, 1), count > 0
}

// Bytes returns an edge's grant, or 0 if it should keep the one that it has.
func (c *Controller) Bytes(s *Share) int {
	if c.measuring > echoRounds {
		return int(s.bytes / 4)
	}
	return int(s.bytes)
}

// Pace returns how long each edge should leave between small batches. Dozens of edges that
// sent whatever they had at once would slow the primary with packets more than with writes.
// Where several groups share a machine, each takes its part of the batches that one group may have.
// That never lengthens the pace beyond Slack.
func (c *Controller) Pace(groups int) time.Duration {
	alone := min(time.Duration(len(c.shares))*batchEvery, c.wanted()/4)
	return max(alone, min(time.Duration(groups)*alone, Slack))
}

// PaceBytes returns how many bytes arrive within one Pace.
func (c *Controller) PaceBytes() int { return int(c.recentRate * c.Pace(c.Groups).Seconds()) }

// Waiting returns how long writes have been waiting at the median edge of those that are sending.
func (c *Controller) Waiting(now time.Duration) time.Duration {
	var waits []time.Duration
	for _, s := range c.shares {
		switch {
		case s.inside > 0: // if the pipeline stands still, the edge can send nothing to say so
			waits = append(waits, max(s.heard-s.since, now-s.moved-c.wanted()))
		case s.heard > 0 && now-s.heard < longestLoop:
			waits = append(waits, s.heard-s.since)
		}
	}
	if len(waits) == 0 {
		return 0
	}
	slices.Sort(waits)
	return waits[(len(waits)-1)/2]
}
