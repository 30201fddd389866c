package vsr

import (
	"fmt"
	"time"
)

// A Standing says whether a replica could take a failed one's place at once.
type Standing struct {
	Lag time.Duration
	// Trouble is why it could not, and empty if it is in step.
	Trouble string
	// Degraded says that it runs and has rejoined, but lags. CatchUp is then how long
	// it needs at its present pace, or -1 if it is not gaining.
	Degraded bool
	CatchUp  time.Duration
}

// Margin returns how many more replicas can fail before writes stall, and each replica's
// standing. It is negative if they are stalled. Only the primary's answer is complete.
func (r *Replica) Margin() (margin int, standings []Standing) {
	standings = make([]Standing, r.cfg.Replicas)
	for i := range standings {
		standings[i] = r.standingOf(i)
	}
	// Two backups that cannot hear each other could not elect a primary together.
	for {
		worst, most, other := -1, 0, 0
		for i := range standings {
			if count, last := r.outOfTouch(i, standings); count > most {
				worst, most, other = i, count, last
			}
		}
		if worst < 0 {
			break
		}
		standings[worst].Trouble = fmt.Sprintf("it is out of touch with replica %d", other)
	}
	for _, s := range standings {
		if s.Trouble == "" {
			margin++
		}
	}
	return margin - r.cfg.quorum(), standings
}

func (r *Replica) standingOf(i int) Standing {
	p, pace, self := &r.peers[i].Beat, &r.paces[i], i == r.cfg.Index
	s := Standing{Lag: pace.lag}
	if self {
		p = &r.pulse.last
	} else if !r.live(i) {
		return Standing{Lag: r.lag(p.done()), Trouble: "it is silent"}
	}
	switch {
	case !p.Member:
		s.Trouble = "it has yet to rejoin"
	case p.Stalled:
		s.Trouble = "its disk has stalled"
	case pace.degraded:
		s.Trouble, s.Degraded, s.CatchUp = "it lags", true, pace.catchUp()
	case p.View != r.meta.View || p.Complaining:
		s.Trouble = "it does not hear the primary"
	}
	return s
}

// outOfTouch counts the backups in step that do not hear, or are not heard by, one that
// is in step too, and returns the last of them.
func (r *Replica) outOfTouch(i int, standings []Standing) (count, last int) {
	deaf := func(a, b int) bool { return r.peers[a].Gauged && r.peers[a].Hears&(1<<b) == 0 }
	for j := range standings {
		if j != i && i != r.cfg.Index && j != r.cfg.Index && standings[i].Trouble+standings[j].Trouble == "" && (deaf(i, j) || deaf(j, i)) {
			count, last = count+1, j
		}
	}
	return count, last
}
