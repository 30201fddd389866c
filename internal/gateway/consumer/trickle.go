package consumer

import "time"

// An edge whose link loses packets is seldom silent for long, but its answers trickle in. So a track
// adds up how long answers have taken from their first byte to their last, which is the link's doing
// and never the cluster's, and leaves an edge at which that comes to too much. If a round of edges
// does no better, the slow link is the consumer's own, and it stays where it is for a while.
const (
	// trickleLimit is how much of that time an edge may use before the consumer has next caught up.
	trickleLimit = 750 * time.Millisecond
	// Each byte of an answer earns timePerByte back, so a link of 1 MB/s may stay full.
	timePerByte = time.Microsecond
	// A round is a move for each edge, up to maxRound. A move has helped if none follows within roundGap.
	maxRound = 3
	roundGap = 10 * time.Second
	// The stay after a round doubles from minStay, until a move helps.
	minStay         = 30 * time.Second
	maxStayDoubling = 6
)

// A trickle times the answers of a track's present connection, and rations its moves.
type trickle struct {
	midFrame bool
	began    time.Duration // that frame
	used     time.Duration // by earlier ones

	moves, rounds int // in a row
	moved         time.Duration
	stayUntil     time.Duration
}

// begin follows part of a frame, and reports whether it is the first.
func (t *trickle) begin(now time.Duration) bool {
	if t.midFrame {
		return false
	}
	t.midFrame, t.began = true, now
	return true
}

// end follows a whole frame of so many bytes, and returns how long that took to arrive.
func (t *trickle) end(now time.Duration, size int) (took time.Duration) {
	if t.midFrame {
		took = now - t.began
	}
	t.midFrame, t.used = false, min(max(0, t.used+took-time.Duration(size)*timePerByte), trickleLimit)
	return took
}

// clear begins the count anew.
func (t *trickle) clear() { t.midFrame, t.used = false, 0 }

// due returns when the edge is to be left, unless the frame is whole by then.
func (t *trickle) due() time.Duration {
	if !t.midFrame || t.began < t.stayUntil {
		return Never
	}
	return t.began + trickleLimit - t.used
}

// move notes that the track leaves one of so many edges.
func (t *trickle) move(now time.Duration, edges int) {
	if t.moves > 0 && now-t.moved > roundGap {
		t.moves, t.rounds = 0, 0
	}
	t.moves, t.moved = t.moves+1, now
	if t.moves >= min(edges, maxRound) {
		t.stayUntil = now + minStay<<min(t.rounds, maxStayDoubling)
		t.moves, t.rounds = 0, t.rounds+1
	}
}

// trickleDue returns when the awaited answer will have taken too long to arrive. Stretches are
// compared with each other instead. A gateway pays for each byte, so its link must have been quick.
func (l *track) trickleDue() time.Duration {
	if l.expected == 0 || l.config.Edges < 2 || l.until != 0 || l.looksOut || l.config.Gateway && !l.brisk() {
		return Never
	}
	return l.trickle.due()
}
