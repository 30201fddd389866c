package ration

import "time"

// Nothing says which driver the replies pass, since a bond or a bridge drops at another interface than it sends by.
// So a driver's drops count until it has shown that it is not theirs.
const (
	// An interface that has had fewer packets than ownShare of the replies is not theirs.
	ownShare = 0.75
	// Nor is one whose packets do not fall by followShare as many as the replies, in deafSamples in a row, once those
	// have been cut to cutShare. It stays another's until it has dropped nothing for foreignFor.
	followShare, cutShare, deafSamples = 0.5, 0.85, 3
	foreignFor                         = time.Minute
)

// A driver follows one interface's counts.
type driver struct {
	counts Packets
	// The rates of the replies and of its packets, when the replies were most in its present run of heavy drops.
	mostReplies, packets float64
	deaf                 int
	foreignUntil         time.Duration
}

// take takes its counts after a time in which the edge sent so many replies. It returns the share that it has dropped,
// unless those were another's, and whether it has just shown that. While the links suffer, the edge takes no such chance.
func (d *driver) take(now, length time.Duration, counts Packets, replies float64, linksSuffer bool) (share float64, disowned bool) {
	lost := float64(counts.Lost) - float64(d.counts.Lost)
	all := lost + float64(counts.Passed) - float64(d.counts.Passed)
	d.counts = counts
	if lost > 0 && now < d.foreignUntil {
		if d.foreignUntil = now + foreignFor; !linksSuffer {
			return 0, false
		}
	}
	if lost > 0 && all >= replies*ownShare {
		share = lost / all
	}
	rate, packets := replies/length.Seconds(), all/length.Seconds()
	switch {
	case share < heavyLoss || linksSuffer:
		d.mostReplies, d.deaf = 0, 0
	case rate > d.mostReplies:
		d.mostReplies, d.packets, d.deaf = rate, packets, 0
	case rate > d.mostReplies*cutShare || d.packets-packets >= (d.mostReplies-rate)*followShare:
		d.deaf = 0
	case d.deaf+1 < deafSamples:
		d.deaf++
	default:
		d.mostReplies, d.deaf, d.foreignUntil = 0, 0, now+foreignFor
		return 0, true
	}
	return share, false
}
