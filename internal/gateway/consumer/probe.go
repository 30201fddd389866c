package consumer

import (
	"time"

	"corvale.example/harrowgate/internal/proto/wire"
)

// An edge that waits for a slow replica is as silent as one that has frozen. So while timeouts have raised
// a track's patience, it pings an edge whose link it knows to be quick, and leaves one that does not answer even that.

// quickHandshake leaves a ping several times as long as a whole handshake took.
const quickHandshake = patience / 8

type probe struct {
	watched        bool // the host reports parts of frames, so a pong that lies behind a large answer is not missed
	quick          bool // the present connection's handshake was
	pinged, ponged time.Duration
}

// probeDue returns when the edge is to be pinged, or left if it has been.
func (l *track) probeDue() (due time.Duration, pinged bool) {
	answerDue := l.answerDue()
	if !l.greeted || l.sealed || !l.probe.watched || !l.probe.quick || l.patience() == patience || answerDue == Never {
		return Never, false
	}
	quietSince := max(answerDue-l.patience(), l.heard, l.probe.ponged)
	if l.probe.pinged > quietSince {
		return l.probe.pinged + patience/2, true
	}
	return quietSince + patience/2, false
}

func (l *track) probeEdge() {
	switch due, pinged := l.probeDue(); {
	case l.now < due:
	case pinged:
		l.hangUp(ErrSilent)
	default:
		l.probe.pinged = l.now
		l.send(&wire.Ping{})
	}
}
