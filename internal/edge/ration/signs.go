package ration

import "time"

// A full interface shows in one of three ways. A queue refuses packets, which the sender is told. A driver drops them, which the
// machine counts. Or something beyond the machine drops them, and only the links to the replicas notice, by repeating segments.
// Before any of that, a long queue delays them: see brake.go.
const (
	sampleEvery = 50 * time.Millisecond
	// The last two signs may be another program's doing, so they count only while the edge sends busyRate replies a second.
	busyRate = 1000
	// Reading the drivers' counts takes up to a millisecond. So that is done only every countEvery, unless the gauge is wary.
	// It is so for waryFor after any loss, and after the replies have grown to waryGrowth times their recent rate.
	countEvery, waryFor = time.Second, time.Second
	probeEvery          = 15 * time.Millisecond
	waryGrowth          = 1.25
	recentSamples       = 6
	// After a cut, the interface's queue stays full for up to drainLag. A link repeats a segment up to repeatLag after its loss.
	drainLag, repeatLag = 50 * time.Millisecond, 250 * time.Millisecond
	// Gateways are missing replies if missedShare of the recent answers are to writes that had been answered before.
	missedShare, missedFading = 0.08, 0.6
	// Once a loss has outlasted the cuts, the paths count as lossy until they have had no repeat for lossyFor.
	// Gateways must then repeat missedShare more than ownMissedFactor times what they did under those cuts.
	lossyFor, ownMissedFactor = time.Minute, 1.25
	// Handshakes that repeat handshakeLoss of their recent segments, and at least leastRepeats, show a heavy loss.
	handshakeLoss, leastRepeats = 0.2, 5
	// Their loss is new for knownFor after those of about a second have repeated less than soundHandshakes.
	soundHandshakes = missedShare / 2
	// Links' repeats say nothing new for explainedFor after a refusal or a drop.
	explainedFor = time.Second
)

// Packets counts those that got through, and those that did not.
type Packets struct{ Passed, Lost uint64 }

// Add adds other counts.
func (p *Packets) Add(other Packets) { p.Passed, p.Lost = p.Passed+other.Passed, p.Lost+other.Lost }

func (p Packets) all() uint64 { return p.Passed + p.Lost }

// share returns that of the lost ones.
func (p Packets) share() float64 { return float64(p.Lost) / float64(max(p.all(), 1)) }

// A Machine has the signs that the door's own sending does not show.
type Machine interface {
	// Drivers returns each interface's counts of outgoing packets so far.
	Drivers() map[string]Packets
	// Links returns, for each other host that has a replica, the segments that have been delivered and repeated since the last call.
	Links() map[string]Packets
	// Answers returns how many have been given so far: as Lost to writes that had been answered before, and as Passed to others.
	Answers() Packets
	// Delay returns the least that any round trip to another host has been slower than it can be, if one has ended since the last call.
	Delay() (delay time.Duration, known bool)
}

// A sample is what the signs say of a short time.
type sample struct {
	length            time.Duration
	rate, through     float64       // replies a second that were sent, and that are not known to be lost
	loss              float64       // the share of packets
	lag               time.Duration // by which the sign of that loss may be late
	clean             bool          // there has lately been no sign of a loss
	stale             bool          // its loss may be from before the last cut
	disowned          bool          // the drops of the last samples were another interface's
	missed            bool          // see missedShare
	answers, segments Packets       // as in Machine
	delay             time.Duration // as in Machine
	delayKnown        bool
	risen             bool // the links lose more than their paths do
	stalled           bool // most links wait to repeat a segment, so no sign of a loss would come from them
}

type signs struct {
	machine Machine
	// ofDials says that the packets are those of dials. The links' repeats then count only in a stall, or if they have risen within
	// knownFor after handshakes have missed packets too. And under a limit all signs count at any rate, since few dials succeed in a heavy loss.
	ofDials     bool
	provedUntil time.Duration
	handshakes  fading        // see soundHandshakes
	newUntil    time.Duration // likewise

	// The sample under way.
	began          time.Duration
	sent, refusals uint64 // the counts when it began, and at the last tick
	ticks, refused int    // and how many of those followed a refusal

	recent    float64 // the rate of replies in the last recentSamples
	drivers   map[string]driver
	counted   uint64        // the replies that had been sent by then
	countedAt time.Duration // 0 if the edge has not been busy since
	links     links
	answers   Packets
	missed    fading // of the recent answers

	lossyUntil time.Duration // see lossyFor
	ownMissed  float64

	waryUntil, cleanAt, cutAt, explainedUntil time.Duration
}

func (s *signs) beWary(now time.Duration) { s.waryUntil = now + waryFor }

// cut says that earlier losses have been acted on.
func (s *signs) cut(now time.Duration) { s.cutAt = now }

// tick returns a sample when one ends. It takes the gauge's usual rate, and whether there is a limit.
func (s *signs) tick(now time.Duration, sent, refusals uint64, usual float64, limited bool) (_ sample, ok bool) {
	if s.ticks++; refusals != s.refusals {
		s.refusals, s.refused = refusals, s.refused+1
	}
	m := sample{length: now - s.began}
	if m.length < sampleEvery {
		return m, false
	}
	m.rate = float64(sent-s.sent) / m.length.Seconds()
	busy := m.rate >= busyRate || s.ofDials && limited
	if busy && m.rate > s.recent*waryGrowth {
		s.beWary(now)
	}
	s.recent += (m.rate - s.recent) / recentSamples
	actedOn := s.cutAt > 0 && now < s.cutAt+repeatLag || now < s.explainedUntil
	segments, repeated := s.links.take(now, s.machine.Links(), !limited && m.rate <= usual*surge, actedOn)
	if m.segments, repeated = segments, repeated && busy; repeated {
		s.beWary(now)
	}
	dropped, disowned := s.dropped(now, busy || limited, sent)
	answers := s.machine.Answers()
	m.answers = Packets{answers.Passed - s.answers.Passed, answers.Lost - s.answers.Lost}
	s.missed.add(m.answers, missedFading)
	s.answers, m.missed = answers, s.missed.share() >= s.leastMissed(now)
	doubtful := s.ofDials && s.takeHandshakes(now, m)
	m.delay, m.delayKnown = s.machine.Delay()
	m.through, m.stalled, m.risen, m.disowned = m.rate, s.links.stalled(), s.links.paths.risen, disowned
	if m.missed {
		s.provedUntil = now + knownFor
	}
	switch {
	case s.refused > 0:
		m.loss, s.explainedUntil = heavyLoss*float64(s.refused)/float64((s.ticks+1)/2), now+explainedFor
	case dropped > 0 && busy:
		m.loss, m.through, s.explainedUntil = dropped, m.rate*(1-dropped), now+explainedFor
	case s.ofDials && busy && s.handshakesSuffer(now, limited):
		m.loss, m.through = s.missed.share(), m.rate*(1-s.missed.share())
	case repeated && (m.stalled || now < s.provedUntil && m.risen || !s.ofDials):
		m.loss, m.lag = s.links.loss(now, limited), repeatLag
	}
	if m.loss > 0 {
		s.beWary(now)
		s.cleanAt = now + 2*m.lag
	}
	if m.lag > 0 && s.lossy(now) {
		s.lossyUntil = now + lossyFor
	}
	m.clean = m.loss == 0 && now > s.cleanAt && !doubtful
	m.stale = s.cutAt > 0 && s.began < s.cutAt+drainLag
	s.began, s.sent, s.ticks, s.refused = now, sent, 0, 0
	return m, true
}

// acceptLoss takes the counts of a time for what the paths lose by themselves.
func (s *signs) acceptLoss(now time.Duration, e evidence) {
	s.links.acceptLoss(e.segments)
	s.lossyUntil, s.ownMissed = now+lossyFor, e.answers.share()
}

func (s *signs) lossy(now time.Duration) bool { return now < s.lossyUntil }

// leastMissed returns the share of repeated answers that shows missing replies.
func (s *signs) leastMissed(now time.Duration) float64 {
	if s.lossy(now) && !s.links.paths.risen {
		return missedShare + ownMissedFactor*s.ownMissed
	}
	return missedShare
}

// takeHandshakes reports whether those have just begun to miss packets while the links repeat segments too.
// That alone cuts nothing, but the sample's rate is not known to be one that the interface carries.
func (s *signs) takeHandshakes(now time.Duration, m sample) (doubtful bool) {
	if m.answers != (Packets{}) {
		s.handshakes.add(m.answers, riseFading)
	}
	if s.handshakes.share() < soundHandshakes {
		s.newUntil = now + knownFor
	}
	if m.missed {
		s.links.paths.confirm(now < s.newUntil)
	}
	return m.missed && now < s.newUntil && s.links.suffer(now)
}

// handshakesSuffer reports whether those show a heavy loss, and the links agree that the gateways' own paths are not to blame.
// In such a loss the links say little: they wait ever longer to repeat a segment, and then end.
func (s *signs) handshakesSuffer(now time.Duration, limited bool) bool {
	return s.missed.share() >= handshakeLoss && s.missed.lost >= leastRepeats &&
		(s.links.paths.risen && s.links.suffer(now) || s.links.stalled() || limited && len(s.links.hosts) == 0)
}

// dropped returns the share of packets that the replies' interface is now seen to have dropped, and whether
// another has just shown that its drops were not theirs. It takes the count of all replies so far.
func (s *signs) dropped(now time.Duration, wanted bool, sent uint64) (share float64, disowned bool) {
	if !wanted {
		s.countedAt = 0
	}
	if !wanted || s.countedAt != 0 && now >= s.waryUntil && now-s.countedAt < countEvery {
		return 0, false
	}
	drivers := map[string]driver{}
	for name, counts := range s.machine.Drivers() {
		d, known := s.drivers[name]
		if known && s.countedAt != 0 {
			own, shown := d.take(now, now-s.countedAt, counts, float64(sent-s.counted), s.links.suffer(now))
			share, disowned = max(share, own), disowned || shown
		}
		d.counts = counts
		drivers[name] = d
	}
	s.drivers, s.countedAt, s.counted = drivers, now, sent
	return share, disowned && share == 0
}
