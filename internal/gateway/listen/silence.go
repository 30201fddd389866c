package listen

import (
	"math"
	"time"

	"corvale.example/harrowgate/internal/proto/seal"
	"corvale.example/harrowgate/internal/proto/wire"
)

// A carrier forgets a silent TCP connection after minutes or hours, and tells neither end. So no post is silent for longer
// than a trial has shown to be safe. A trial is a registration on a line of its own, which the edge ends after a set time.

// trials are those times. The last is a little over the longest that any post waits.
var trials = [...]time.Duration{
	55 * time.Second, 115 * time.Second, 175 * time.Second, 235 * time.Second, 295 * time.Second,
	7 * time.Minute, 595 * time.Second, 895 * time.Second, 1195 * time.Second, 22 * time.Minute,
}

const (
	// untried is how long a line may be silent before any trial has passed.
	untried = 25 * time.Second
	// A trial that has failed twice is made again after retrial, in case its edges were at fault.
	retrial = 24 * time.Hour
)

type silence struct {
	passed   int // how many of the trials
	failures int // of the next, in a row
	lost     int // lines that were found dead by their checks, in a row
	trial    post
}

func (s *silence) safe() time.Duration {
	if s.passed == 0 {
		return untried
	}
	return trials[s.passed-1] - 5*time.Second // a check may be slow on its way
}

// lostLine follows a check that has failed. One says more of its edge than of the network.
func (l *Listener) lostLine() {
	if s := &l.silence; s.lost+1 >= min(2, len(l.posts)) {
		s.passed, s.failures, s.lost = 0, 0, 0
		l.endTrial(l.now)
	} else {
		s.lost++
	}
}

func (l *Listener) runTrial() (deadline time.Duration) {
	s, p := &l.silence, &l.silence.trial
	switch {
	case l.config.Way != ByTCP || s.passed == len(trials) || s.safe() >= checkEveryByTCP*time.Duration(len(l.posts)):
		return never
	case l.now < p.due:
	case p.state != unregistered:
		l.trialFailed()
	case l.after == 0 || l.sound() == 0:
		return never
	default:
		if at := l.postAt(l.edge); at == nil || !at.sound || s.failures > 0 {
			l.MoveOn()
		}
		p.edge = l.edge
		l.register(p, math.MaxUint64, trials[s.passed])
		p.due += trials[s.passed]
	}
	return p.due
}

func (l *Listener) trialAnswered(r *seal.Reply) {
	var m wire.News
	switch s := &l.silence; {
	case s.trial.state == unregistered:
	case r.Kind == seal.Answered && r.Frame.Type() == wire.TypeNews && m.Decode(r.Frame.Body()) == nil && m.Registered:
	case m.Result == wire.OK && l.now-r.SentAt >= trials[s.passed]-time.Second:
		s.passed, s.failures = s.passed+1, 0
		l.endTrial(l.now)
	default:
		l.trialFailed()
	}
}

func (l *Listener) trialFailed() {
	if l.silence.failures++; l.silence.failures%2 == 0 {
		l.endTrial(l.now + retrial)
	} else {
		l.endTrial(l.now)
	}
}

// endTrial lets the next trial begin a little after a time, so that a program which stops at once makes none.
func (l *Listener) endTrial(after time.Duration) {
	l.leave(&l.silence.trial)
	l.silence.trial.due = after + l.upTo(untried)
}
