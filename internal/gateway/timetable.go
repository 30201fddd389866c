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

// A Timetable carries the deadlines of an outbox's writes through restarts.
//
// An outbox keeps a deadline on the wall clock as it stood when the write's client
// started. That clock may be wrong, and differently so in each run of the client. So
// the timetable keeps, for each run, what it takes to put its deadlines on a clock that
// can be trusted. Where that is uncertain, it gives the earliest that may be right.
//
// Writes are numbered from 1, which is the oldest that the present run found.
type Timetable struct {
	start steady.Start
	runs  []run // earlier ones, oldest first
	// passed is a time that the cluster's clock had reached before this run began, or 0.
	passed  time.Duration
	newest  uint64 // the last write with a deadline that this run has added
	removed uint64 // the last write that has left the outbox
}

// A run is what is known of the clocks of the client that stored some writes.
type run struct {
	through uint64 // its last write with a deadline
	// skew is what to add to a stored deadline, for a time on the cluster's clock.
	skew time.Duration
	// Adding toUptime to a stored deadline gives an uptime of boot. That serves better while
	// the boot lasts: skew may be far too low, and the cluster's clock may have been set back.
	boot     steady.Boot
	toUptime time.Duration
}

// NewTimetable reads what AppendSaved wrote. The deadlines of writes that it does not cover have passed.
func NewTimetable(start steady.Start, saved []byte) Timetable {
	c := wire.NewCursor(saved)
	t := Timetable{start: start, passed: time.Duration(c.U64())}
	for c.Len() > 0 && !c.Short() {
		t.runs = append(t.runs, run{through: uint64(c.U32()), skew: time.Duration(c.U64()), boot: c.ID(), toUptime: time.Duration(c.U64())})
	}
	if c.Short() {
		return Timetable{start: start}
	}
	if len(t.runs) > 0 && t.runs[0].through == 0 {
		if mark := &t.runs[0]; t.sameBoot(mark) {
			since := max(0, start.Uptime-mark.toUptime)
			t.passed += since - since/driftShare
		}
		t.runs = t.runs[1:]
	}
	return t
}

// AppendOneSkew appends the timetable of an outbox in which all writes have one skew.
func AppendOneSkew(b []byte, skew time.Duration) []byte {
	return appendRuns(b, 0, []run{{through: math.MaxUint32, skew: skew}}, 0)
}

// Found says how many writes the outbox held when this run began.
func (t *Timetable) Found(writes uint64) {
	for i := range t.runs {
		t.runs[i].through = min(t.runs[i].through, writes)
	}
	if len(t.runs) == 0 || t.runs[len(t.runs)-1].through < writes {
		t.runs = append(t.runs, run{through: writes, skew: unknownSkew})
	}
}

// Adopt takes over the runs that version 0.3.0 saved in this boot, on another clock of uptime.
// former and present are what that clock and the timetable's say. present must be read first, so that a pause stretches no deadline.
func (t *Timetable) Adopt(former, present steady.Start) {
	for i := range t.runs {
		if r := &t.runs[i]; r.boot != (steady.Boot{}) && r.boot == former.Boot {
			r.boot, r.toUptime = present.Boot, r.toUptime+present.Uptime-former.LatestUptime()
		}
	}
}

// Added notes that this run has given a write a deadline.
func (t *Timetable) Added(number uint64) { t.newest = number }

// Stored returns what to store of a deadline that is at a time of the host's.
func (t *Timetable) Stored(due time.Duration) time.Duration { return t.start.Wall + due }

// Schedule gives a write its Due or its Deadline, from what was stored.
func (t *Timetable) Schedule(w *Write, number uint64, stored time.Duration) {
	at := slices.IndexFunc(t.runs, func(r run) bool { return number <= r.through })
	if at < 0 {
		w.setDue(stored - t.start.Wall)
		return
	}
	switch r := &t.runs[at]; {
	case t.sameBoot(r):
		w.setDue(stored + r.toUptime - t.start.LatestUptime())
	case r.skew == unknownSkew:
		w.Deadline = Expired
	default:
		w.Deadline = uint64(max(Expired, (stored + r.skew).Milliseconds()))
	}
}

func (w *Write) setDue(due time.Duration) {
	if due > 0 {
		w.Due = due
	} else {
		w.Deadline = Expired // it passed before this run began, perhaps long before
	}
}

func (t *Timetable) sameBoot(r *run) bool { return r.boot != steady.Boot{} && r.boot == t.start.Boot }

// AppendSaved appends what to save with a change that takes so many more writes out of
// the outbox. givesUp is that of the change's Effects.
//
//	| passed 8 | (writes through its last 4 | skew 8 | boot 16 | to uptime 8)... |
//
// A first run of no writes gives the boot and the uptime at which the cluster's clock had reached passed.
func (t *Timetable) AppendSaved(b []byte, c *Core, now time.Duration, remove int, givesUp bool) []byte {
	t.removed += uint64(remove)
	removed, givenUp := t.removed, t.removed
	if givesUp {
		givenUp += uint64(len(c.finished)) // these must never run, whatever a clock says
	}
	own := run{through: t.newest, skew: unknownSkew, boot: t.start.Boot, toUptime: t.start.Uptime - t.start.Wall}
	passed := t.passed
	if passed != 0 {
		own.skew = passed - t.start.Wall
		passed += now
	}
	runs := slices.Concat([]run{{through: givenUp, skew: unknownSkew}}, t.runs, []run{own})
	if origin, known := c.origin(now); known {
		passed = origin + now
		for i := range runs {
			if r := &runs[i]; t.sameBoot(r) || i == len(runs)-1 {
				r.skew = r.toUptime - t.start.LatestUptime() + origin
			}
		}
	}
	covered := removed
	runs = slices.DeleteFunc(runs, func(r run) bool {
		empty := r.through <= covered
		covered = max(covered, r.through)
		return empty
	})
	for len(runs) > maxRuns {
		runs = t.mergeClosest(runs)
	}
	if passed == 0 && len(runs) == 0 {
		return b
	}
	if passed != 0 {
		runs = slices.Insert(runs, 0, run{through: removed, boot: t.start.Boot, toUptime: t.start.LatestUptime() + now})
	}
	return appendRuns(b, passed, runs, removed)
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
	b.skew, b.toUptime = min(a.skew, b.skew), min(a.toUptime, b.toUptime)
	if a.boot != b.boot {
		b.boot = steady.Boot{}
	}
	return slices.Delete(runs, best, best+1)
}

func (t *Timetable) lossOfMerging(a, b *run) time.Duration {
	switch {
	case t.sameBoot(a) && t.sameBoot(b):
		return (a.toUptime - b.toUptime).Abs()
	case t.sameBoot(a) || t.sameBoot(b) || (a.skew == unknownSkew) != (b.skew == unknownSkew):
		return Never
	}
	return (a.skew - b.skew).Abs()
}

func appendRuns(b []byte, passed time.Duration, runs []run, removed uint64) []byte {
	le := binary.LittleEndian
	b = le.AppendUint64(b, uint64(passed))
	for _, r := range runs {
		b = le.AppendUint64(le.AppendUint32(b, uint32(r.through-removed)), uint64(r.skew))
		b = le.AppendUint64(append(b, r.boot[:]...), uint64(r.toUptime))
	}
	return b
}
