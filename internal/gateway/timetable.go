package gateway

import (
	"encoding/binary"
	"math"
	"slices"
	"time"

	"corvale.example/harrowgate/internal/base/steady"
	"corvale.example/harrowgate/internal/proto/wire"
)

// maxRuns bounds a Timetable, so that it fits an outbox's state beside the longest name
// and ticket. Beyond it two runs are treated as one, which can only make deadlines earlier.
const maxRuns = 17

// unknownSkew says that nothing is known of when a run's writes were made.
const unknownSkew time.Duration = math.MinInt64

// bothClocks has a time for each of the cluster's clocks. They differ by the jumps that end deadlines, which expiries ignore.
type bothClocks [2]time.Duration

const forDeadlines, forExpiries = 0, 1

var unknownSkews = bothClocks{unknownSkew, unknownSkew}

// A bootID is a steady.Boot in half the room. 0 is an unknown one.
type bootID uint64

func idOf(boot steady.Boot) bootID {
	return bootID(binary.LittleEndian.Uint64(boot[:8]) ^ binary.LittleEndian.Uint64(boot[8:]))
}

// A Timetable carries the deadlines and expiries of an outbox's writes through restarts.
//
// An outbox keeps such a time on the wall clock as it stood when the write's client
// started. That clock may be wrong, and differently so in each run of the client. So
// the timetable keeps, for each run, what it takes to put its times on a clock that
// can be trusted. Where that is uncertain, it gives the earliest that may be right.
//
// Writes are numbered from 1, which is the oldest that the present run found.
type Timetable struct {
	start steady.Start
	runs  []run // earlier ones, oldest first
	// passed is a time that each of the cluster's clocks had reached before this run began, or 0.
	passed  bothClocks
	newest  uint64 // the last write with a deadline or an expiry that this run has added
	removed uint64 // the last write that has left the outbox
	givenUp uint64 // the last write that may have been reported as refused without being sent
}

// A run is what is known of the clocks of the client that stored some writes.
type run struct {
	through uint64 // its last write with a deadline or an expiry
	// skew is what to add to a stored time, for a time on the cluster's clock.
	skew bothClocks
	// Adding toUptime to a stored time gives an uptime of boot. That serves better while
	// the boot lasts: skew may be far too low, and the cluster's clock may have been set back.
	boot     bootID
	toUptime time.Duration
}

// NewTimetable reads what AppendSaved wrote, or what version 0.4.0 or an earlier one did.
// The deadlines and expiries of writes that it does not cover have passed.
func NewTimetable(start steady.Start, saved []byte) Timetable {
	c, t := wire.NewCursor(saved), Timetable{start: start}
	duration := func() time.Duration { return time.Duration(c.U64()) }
	current := len(saved)%2 == 1
	t.passed[forDeadlines] = duration()
	if current {
		t.passed[forExpiries], t.givenUp = duration(), uint64(c.U32())
		c.U8()
	}
	for c.Len() > 0 && !c.Short() {
		r := run{through: uint64(c.U32()), skew: bothClocks{duration(), unknownSkew}}
		if current {
			r.skew[forExpiries], r.boot = duration(), bootID(c.U64())
		} else {
			r.boot = idOf(c.ID())
		}
		r.toUptime = duration()
		t.runs = append(t.runs, r)
	}
	if c.Short() {
		return Timetable{start: start}
	}
	if len(t.runs) > 0 && t.runs[0].through == 0 {
		if mark := &t.runs[0]; t.sameBoot(mark) {
			since := max(0, start.Uptime-mark.toUptime)
			t.passed = t.passed.later(since - since/driftShare)
		}
		t.runs = t.runs[1:]
	}
	return t
}

// later adds to the times that are known.
func (b bothClocks) later(by time.Duration) bothClocks {
	for i := range b {
		if b[i] != 0 {
			b[i] += by
		}
	}
	return b
}

// AppendOneSkew appends the timetable of an outbox in which all deadlines have one skew.
func AppendOneSkew(b []byte, skew time.Duration) []byte {
	return new(Timetable).appendRuns(b, bothClocks{}, []run{{through: math.MaxUint32, skew: bothClocks{skew, unknownSkew}}})
}

// Found says how many writes the outbox held when this run began.
func (t *Timetable) Found(writes uint64) {
	t.givenUp = min(t.givenUp, writes)
	for i := range t.runs {
		t.runs[i].through = min(t.runs[i].through, writes)
	}
	if len(t.runs) == 0 || t.runs[len(t.runs)-1].through < writes {
		t.runs = append(t.runs, run{through: writes, skew: unknownSkews})
	}
}

// Adopt takes over the runs that version 0.3.0 saved in this boot, on another clock of uptime.
// former and present are what that clock and the timetable's say. present must be read first, so that a pause stretches no deadline.
func (t *Timetable) Adopt(former, present steady.Start) {
	for i := range t.runs {
		if r := &t.runs[i]; r.boot != 0 && r.boot == idOf(former.Boot) {
			r.boot, r.toUptime = idOf(present.Boot), r.toUptime+present.Uptime-former.LatestUptime()
		}
	}
}

// Added notes that this run has given a write a deadline or an expiry.
func (t *Timetable) Added(number uint64) { t.newest = number }

// Stored returns what to store of a deadline or an expiry that is at a time of the host's.
func (t *Timetable) Stored(due time.Duration) time.Duration { return t.start.Wall + due }

// GivenUp reports that a write may have been reported as refused. It must never run, whatever a clock says.
func (t *Timetable) GivenUp(number uint64) bool { return number <= t.givenUp }

// Schedule gives a write its Due or its Deadline, from what was stored.
func (t *Timetable) Schedule(w *Write, number uint64, stored time.Duration) {
	r := t.runOf(number)
	w.Unsure = r != nil && !t.sameBoot(r) && (r.skew[forDeadlines] == unknownSkew || isOnlyBound(r.skew[forDeadlines]))
	switch due, stamp := t.place(forDeadlines, number, stored); {
	case t.GivenUp(number): // perhaps not for its deadline
		w.Deadline, w.Unsure = Expired, w.Unsure || due > 0 || wire.Milliseconds(stamp) > t.passed[forDeadlines]
	case stamp == 0 && due <= 0: // it may have passed long before this run began
		w.Deadline = Expired
	default:
		w.Due, w.Deadline = due, stamp
	}
}

// ScheduleExpiry gives a write its ExpiresAt or its Expiry, from what was stored.
func (t *Timetable) ScheduleExpiry(w *Write, number uint64, stored time.Duration) {
	if w.ExpiresAt, w.Expiry = t.place(forExpiries, number, stored); w.ExpiresAt == 0 && w.Expiry == 0 {
		w.ExpiresAt = -1 // by the start of this run
	}
}

// place turns a stored time into one of the host's, or else into a stamp on one of the cluster's clocks.
// Both are 0 if nothing is known of it.
func (t *Timetable) place(clock int, number uint64, stored time.Duration) (host time.Duration, stamp uint64) {
	switch r := t.runOf(number); {
	case r == nil:
		return stored - t.start.Wall, 0
	case t.sameBoot(r):
		return stored + r.toUptime - t.start.LatestUptime(), 0
	case r.skew[clock] == unknownSkew:
		return 0, 0
	default:
		return 0, uint64(max(Expired, (stored + r.skew[clock]).Milliseconds()))
	}
}

// runOf returns the earlier run that stored a write, or nil.
func (t *Timetable) runOf(number uint64) *run {
	if at := slices.IndexFunc(t.runs, func(r run) bool { return number <= r.through }); at >= 0 {
		return &t.runs[at]
	}
	return nil
}

// A skew's lowest bit says that it is only a bound: the true one may be higher by over MostDoubt.
func isOnlyBound(skew time.Duration) bool { return skew&1 != 0 }

// marked returns a skew with that bit set or cleared, which lowers it by a nanosecond at most.
func marked(skew time.Duration, onlyBound bool) time.Duration {
	if skew == unknownSkew || isOnlyBound(skew) == onlyBound {
		return skew
	}
	return skew - 1
}

func (t *Timetable) sameBoot(r *run) bool { return r.boot != 0 && r.boot == idOf(t.start.Boot) }

// AppendSaved appends what to save with a change that takes so many more writes out of
// the outbox. givesUp is that of the change's Effects.
//
//	| passed 8 and 8 | writes given up 4 | 1 1 | (writes through its last 4 | skew 8 and 8 | boot 8 | to uptime 8)... |
//
// Of each pair, the first is for deadlines and the second for expiries. A first run of no writes gives the boot and
// the uptime at which the cluster's clocks had reached passed. The odd length tells this from the layout up to version 0.4.0:
//
//	| passed 8 | (writes through its last 4 | skew 8 | boot 16 | to uptime 8)... |
func (t *Timetable) AppendSaved(b []byte, c *Core, now time.Duration, remove int, givesUp bool) []byte {
	t.removed += uint64(remove)
	if givesUp {
		t.givenUp = max(t.givenUp, t.removed+uint64(len(c.finished)))
	}
	boot, passed := idOf(t.start.Boot), t.passed.later(now)
	runs := append(slices.Clone(t.runs), run{through: t.newest, skew: unknownSkews, boot: boot, toUptime: t.start.Uptime - t.start.Wall})
	for clock, origin := range c.origins(now) {
		if t.passed[clock] != 0 {
			runs[len(runs)-1].skew[clock] = marked(t.passed[clock]-t.start.Wall, true)
		}
		if origin == 0 {
			continue
		}
		passed[clock] = origin + now
		for i := range runs {
			if r := &runs[i]; t.sameBoot(r) || i == len(runs)-1 {
				r.skew[clock] = marked(r.toUptime-t.start.LatestUptime()+origin, c.clock.doubt > MostDoubt)
			}
		}
	}
	covered := t.removed
	runs = slices.DeleteFunc(runs, func(r run) bool {
		empty := r.through <= covered
		covered = max(covered, r.through)
		return empty
	})
	for len(runs) > maxRuns {
		runs = t.mergeClosest(runs)
	}
	if passed != (bothClocks{}) {
		runs = slices.Insert(runs, 0, run{through: t.removed, boot: boot, toUptime: t.start.LatestUptime() + now})
	} else if len(runs) == 0 && t.givenUp <= t.removed {
		return b
	}
	return t.appendRuns(b, passed, runs)
}

// mergeClosest makes one run of the two neighbours whose deadlines lose least by it.
func (t *Timetable) mergeClosest(runs []run) []run {
	best := 0
	for i := range len(runs) - 1 {
		if t.lossOfMerging(&runs[i], &runs[i+1]) < t.lossOfMerging(&runs[best], &runs[best+1]) {
			best = i
		}
	}
	a, b := &runs[best], &runs[best+1]
	b.skew, b.toUptime = bothClocks{marked(min(a.skew[0], b.skew[0]), true), min(a.skew[1], b.skew[1])}, min(a.toUptime, b.toUptime)
	if a.boot != b.boot {
		b.boot = 0
	}
	return slices.Delete(runs, best, best+1)
}

func (t *Timetable) lossOfMerging(a, b *run) (loss time.Duration) {
	switch {
	case t.sameBoot(a) && t.sameBoot(b):
		return (a.toUptime - b.toUptime).Abs()
	case t.sameBoot(a) || t.sameBoot(b):
		return Never
	}
	for clock := range a.skew {
		if (a.skew[clock] == unknownSkew) != (b.skew[clock] == unknownSkew) {
			return Never
		}
		loss = max(loss, (a.skew[clock] - b.skew[clock]).Abs())
	}
	return loss
}

func (t *Timetable) appendRuns(b []byte, passed bothClocks, runs []run) []byte {
	le := binary.LittleEndian
	b = le.AppendUint64(le.AppendUint64(b, uint64(passed[forDeadlines])), uint64(passed[forExpiries]))
	b = append(le.AppendUint32(b, uint32(max(t.givenUp, t.removed)-t.removed)), 1)
	for _, r := range runs {
		b = le.AppendUint64(le.AppendUint32(b, uint32(r.through-t.removed)), uint64(r.skew[forDeadlines]))
		b = le.AppendUint64(le.AppendUint64(le.AppendUint64(b, uint64(r.skew[forExpiries])), uint64(r.boot)), uint64(r.toUptime))
	}
	return b
}
