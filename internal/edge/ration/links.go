package ration

import "time"

// Replies leave in bursts, and a stream slows down when it loses a segment. So the streams lose a far smaller share of their
// packets than the replies do. Their repeats show that an interface is full, but not by how much.
const (
	// The counts fade by linkFading with each sample, and those of the background by backgroundFading.
	linkFading, backgroundFading = 0.85, 0.998
	// Repeats are a sign only if they are aboveBackground times what the paths lose while the edge is calm.
	aboveBackground = 3
	// A host's links have stalled after repeats in stallRepeats samples with no delivery.
	stallRepeats = 2
	// Most hosts must have had one within commonFor, or else one host's path may be to blame. Once the
	// interface is known to have a limit, knownFor is enough.
	commonFor, knownFor = 500 * time.Millisecond, 10 * time.Second
)

// fading counts segments, the older ones less.
type fading struct{ passed, lost float64 }

func (f *fading) add(p Packets, by float64) {
	f.passed, f.lost = f.passed*by+float64(p.Passed), f.lost*by+float64(p.Lost)
}

func (f fading) share() float64 { return f.lost / (f.lost + f.passed + 1) }

// links follows the streams to the hosts that have replicas.
type links struct {
	hosts              map[string]host
	recent, background fading
	paths              pathLoss
}

type host struct {
	lostAt  time.Duration // 0 if it has had no repeat
	repeats uint64        // the samples that have had any, since its last delivery
	gotAt   time.Duration // when that was
	away    bool          // its links have stalled while another host's are sound, so this interface is not to blame
}

// take takes a sample's counts. It returns their sum without the hosts that are away, and whether that has repeats beyond the background.
// calm says that the edge is sending no more than usual, and stale that its repeats have been acted on.
func (l *links) take(now time.Duration, counts map[string]Packets, calm, stale bool) (sum Packets, repeated bool) {
	var sound bool
	hosts := make(map[string]host, len(counts))
	for name, p := range counts {
		h := l.hosts[name]
		if h.repeats += min(p.Lost, 1); p.Passed > 0 {
			h.repeats, h.gotAt = 0, now
		}
		if p.Lost > 0 {
			h.lostAt = now
		}
		hosts[name], sound = h, sound || h.gotAt != 0 && now-h.gotAt < commonFor/2 && (h.lostAt == 0 || now-h.lostAt > commonFor)
	}
	for name, h := range hosts {
		if h.away = sound && h.repeats >= stallRepeats; !h.away {
			sum.Add(counts[name])
		}
		hosts[name] = h
	}
	l.paths.take(now, sum)
	if l.hosts = hosts; stale {
		l.recent = fading{}
		return sum, false
	}
	if l.recent.add(sum, linkFading); calm {
		l.background.add(sum, backgroundFading)
	}
	return sum, sum.Lost > 0 && (l.stalled() || l.recent.share() >= aboveBackground*l.background.share())
}

func (l *links) most(are func(host) bool) bool {
	count := 0
	for _, h := range l.hosts {
		if !h.away && are(h) {
			count++
		}
	}
	return 2*count > len(l.hosts)
}

// stalled reports whether most hosts' links wait to repeat a segment.
func (l *links) stalled() bool { return l.most(func(h host) bool { return h.repeats >= stallRepeats }) }

func (l *links) repeatedWithin(now, within time.Duration) bool {
	return l.most(func(h host) bool { return h.lostAt != 0 && now-h.lostAt < within })
}

// acceptLoss takes the repeats of a time for the paths' own.
func (l *links) acceptLoss(p Packets) {
	l.background = fading{float64(p.Passed), float64(p.Lost)}
	l.paths.accept(p.share())
}

// suffer reports whether most hosts' links have just had a repeat.
func (l *links) suffer(now time.Duration) bool { return l.repeatedWithin(now, commonFor) }

// loss returns the share of segments that the edge's own interface seems to lose, or 0.
func (l *links) loss(now time.Duration, limited bool) float64 {
	within := commonFor
	if limited {
		within = knownFor
	}
	switch {
	case l.stalled():
		return max(l.recent.share(), heavyLoss)
	case !l.repeatedWithin(now, within):
		return 0
	}
	return min(l.recent.share(), heavyLoss/2) // only a stall counts as heavy
}
