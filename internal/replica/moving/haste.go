package moving

import "time"

// leastPatience is how much longer than usual a follower in haste waits for an answer.
const leastPatience = 100 * time.Millisecond

// haste sets a follower's timeouts. Once it has offered itself for a fork, writes may be
// waiting for it, so it leaves a silent source about as soon as a backup gives up a primary.
type haste struct {
	on       bool
	usual    time.Duration // the longest recent wait for an answer
	setbacks int           // in a row
}

func (h *haste) answered(after time.Duration) { h.usual = max(after, h.usual-h.usual/16) }

// patience returns how long a dial or an answer may take.
func (h *haste) patience() time.Duration {
	if !h.on {
		return answerTimeout
	}
	return min(answerTimeout, leastPatience+4*h.usual)
}

// afterSetback returns the pause before the next try. The haste ends when so many sources have failed, since all may be slow.
func (h *haste) afterSetback(sources int) time.Duration {
	h.setbacks++
	if h.on = h.on && h.setbacks < sources; h.on {
		return 0
	}
	return retryPause
}
