package speedsim

import (
	"math"
	"slices"
)

// work is an amount of writing, in the units that machines are charged in.
type work struct {
	writes  float64
	numbers float64 // commit numbers
	bytes   float64 // of the log
	answers float64 // bytes
}

// The least that the log and the answers hold, in bytes. The model counts no repeats.
const (
	writeBytes, writeAnswerBytes     = 12, 17 // for each write, beside its topic and payload
	requestBytes, requestAnswerBytes = 28, 45 // for each request that carries writes
	sessionBytes, sessionAnswerBytes = 25, 30 // for each registration
)

func writesWork(writes, contentBytes float64) work {
	return work{writes, writes, contentBytes + writes*writeBytes, writes * writeAnswerBytes}
}

var (
	requestWork = work{bytes: requestBytes, answers: requestAnswerBytes}
	sessionWork = work{numbers: 1, bytes: sessionBytes, answers: sessionAnswerBytes}
)

func (a *work) add(b work) {
	a.writes, a.numbers, a.bytes, a.answers = a.writes+b.writes, a.numbers+b.numbers, a.bytes+b.bytes, a.answers+b.answers
}

func (a work) times(f float64) work {
	return work{a.writes * f, a.numbers * f, a.bytes * f, a.answers * f}
}

// applyCost is in nanoseconds of a normal processor at scale 1.
func (a work) applyCost() float64 { return a.numbers*applyNumberCost + a.bytes*applyByteCost }

// speeds are what one machine can do in a second. They are all 0 while it does not run.
type speeds struct {
	link, disk float64 // bytes
	processor  float64 // nanoseconds of applyCost
}

func (m *machine) speeds() speeds {
	if m.process.dead || m.process.paused {
		return speeds{}
	}
	processor := 1e9 * m.w.scale * m.speed
	if m.share > 0 {
		processor *= m.share
	}
	return speeds{m.linkRate(), m.diskRate(), processor}
}

// asBackup returns the seconds that the machine needs to receive, store and apply some work.
func (s speeds) asBackup(a work) float64 {
	if s == (speeds{}) {
		return math.Inf(1)
	}
	return max(a.bytes/s.link, a.bytes/s.disk, a.applyCost()/s.processor)
}

// asPrimary adds that the machine sends the answers. The edges send the log.
func (s speeds) asPrimary(a work) float64 {
	if s == (speeds{}) {
		return math.Inf(1)
	}
	return max(s.asBackup(a), a.answers/s.link)
}

// need returns the seconds that the best quorum, under its best primary, needs for some
// work. It is infinite if no quorum runs.
func need(replicas []speeds, a work) float64 {
	best := math.Inf(1)
	for p, primary := range replicas {
		var backups []float64
		for i, s := range replicas {
			if i != p {
				backups = append(backups, s.asBackup(a))
			}
		}
		slices.Sort(backups)
		best = min(best, max(primary.asPrimary(a), backups[len(replicas)/2-1]))
	}
	return best
}

// serve returns what is left of some work after so many seconds, if all of it needs so many.
func serve(a work, seconds, needed float64) work {
	if needed <= seconds {
		return work{}
	}
	return a.times(1 - seconds/needed)
}
