package topiclog

import (
	"errors"
	"fmt"
	"math"
	"slices"
	"sort"
	"time"

	"corvale.example/harrowgate/internal/base/flat"
	"corvale.example/harrowgate/internal/proto/wire"
	"corvale.example/harrowgate/internal/replica/logread"
	"corvale.example/harrowgate/internal/replica/vsr"
)

// ErrStaleKeep is why a keep command changed nothing.
var ErrStaleKeep = errors.New("the stretch does not fit those that are kept")

// kept lists the parcels. A parcel is a copy, in a later entry, of the unreleased records of an old stretch of the log.
type kept struct {
	// through is where the log is needed from: every record up to here has been
	// released or is in a parcel.
	through  wire.Commit
	parcels  []logread.Parcel // in order of their records; replaced, never changed
	releases uint64           // counts the times when kept records may have been released

	// Of all the parcels.
	records, bytes int64
	oldest         wire.Commit // the lowest commit number of their commands
}

// limit returns how far the floor may rise.
func (k *kept) limit() wire.Commit {
	if len(k.parcels) == 0 {
		return k.through
	}
	return min(k.through, k.oldest-1)
}

func (k *kept) set(parcels []logread.Parcel) {
	k.parcels, k.records, k.bytes, k.oldest = parcels, 0, 0, none
	for i := range parcels {
		p := &parcels[i]
		k.records, k.bytes, k.oldest = k.records+int64(p.Count), k.bytes+int64(p.Bytes), min(k.oldest, p.At)
	}
}

// dropBefore drops the parcels whose records are all below a commit number.
func (k *kept) dropBefore(commit wire.Commit) {
	if i := k.search(commit - 1); i > 0 {
		k.set(k.parcels[i:])
	}
}

// search returns the place of the first parcel with a record above a commit number.
func (k *kept) search(commit wire.Commit) int {
	return sort.Search(len(k.parcels), func(i int) bool { return k.parcels[i].Last > commit })
}

// Keep makes a parcel of the running command's records, which are all that remain above after and through another commit number.
func (st *State) Keep(after, through wire.Commit, records []byte) error {
	k := &st.release.kept
	first, end := k.search(after), k.search(through)
	splits := func(i int, commit wire.Commit) bool { return i < len(k.parcels) && k.parcels[i].First <= commit }
	if after > k.through || through <= after || through > st.release.ledger.swept || splits(first, after) || splits(end, through) {
		return ErrStaleKeep
	}
	p := logread.NewParcel(st.entry.Op, st.entry.At)
	for r, data := new(wire.Record), records; len(data) > 0; {
		rest, err := r.NextStamped(data)
		if err != nil || r.Commit <= max(after, p.Last) || r.Commit > through {
			st.entry.Malformed++
			return fmt.Errorf("%w: a kept record is cut short or out of order", wire.ErrMalformed)
		}
		p.Count++
		if p.Count == 1 {
			p.First = r.Commit
		}
		p.Last, p.Time, p.Bytes, data = r.Commit, r.Time, p.Bytes+len(data)-len(rest), rest
	}
	if p.Count > 0 {
		k.set(slices.Concat(k.parcels[:first], []logread.Parcel{p}, k.parcels[end:]))
	} else if first < end {
		k.set(slices.Concat(k.parcels[:first], k.parcels[end:]))
	}
	k.through = max(k.through, through)
	st.entry.Fold(uint64(k.through), uint64(k.bytes))
	return nil
}

// Keeping is what the primary needs in order to keep records. Any goroutine may use it.
type Keeping struct {
	// Every record through Through has been released or is in a parcel, and a
	// keep command may take that as far as Swept. Both are 0 in format 1.
	Through, Swept wire.Commit
	Parcels        []logread.Parcel
	Bytes          int64       // of their records
	Oldest         wire.Commit // the lowest Parcel.At
	// Releases changes whenever records in parcels may have been released.
	Releases uint64
	// Spared says how far the size limit has gone. What remains above Unspared and through there is for gateways.
	Unspared, Spared wire.Commit
	// GivingUp says that the sweep has yet to release all that a command has given up.
	GivingUp bool
	// Limit is the size limit that is in force, or 0. Fit may have lowered it.
	Limit int64
	Fit   Fit

	log   retention
	bytes uint64
	time  time.Duration
}

// Keeping returns the state that governs keeping, in a few nanoseconds.
func (st *State) Keeping() Keeping {
	k := &st.release.kept
	if st.release.ledger == nil {
		return Keeping{}
	}
	return Keeping{
		Through: k.through, Swept: st.release.ledger.swept, Parcels: k.parcels, Bytes: k.bytes, Oldest: k.oldest, Releases: k.releases,
		Unspared: st.release.sparing.from, Spared: st.release.sparing.done, GivingUp: st.release.givenUp.passes > 0,
		Limit: st.sizeLimit(), Fit: st.release.fit, log: st.retention, bytes: st.entry.Bytes, time: st.entry.Time,
	}
}

// NeededFrom returns how far the floor may rise.
func (k *Keeping) NeededFrom() wire.Commit { return min(k.Through, k.Oldest-1) }

// Behind returns about how many bytes of retained log follow a commit number.
func (k *Keeping) Behind(commit wire.Commit) int64 {
	return int64(k.bytes - k.log.before(commit).bytes)
}

// MarkAfter returns the next commit number at which Behind changes, or the highest of all if there is none.
func (k *Keeping) MarkAfter(commit wire.Commit) wire.Commit {
	marks := k.log.marks
	if i := sort.Search(len(marks), func(i int) bool { return marks[i].commit > commit }); i < len(marks) {
		return marks[i].commit
	}
	return none
}

// TimeFor returns how long the log would take to grow by so many bytes, at the rate that it has had since a commit number.
func (k *Keeping) TimeFor(bytes int64, since wire.Commit) time.Duration {
	from := k.log.before(since)
	return time.Duration(min(float64(bytes)*float64(k.time-from.time)/float64(max(1, k.bytes-from.bytes)), float64(math.MaxInt64/2)))
}

// Reaching returns a commit number that at least so many bytes of log follow,
// or the floor if the log is shorter.
func (k *Keeping) Reaching(bytes int64) wire.Commit {
	marks := k.log.marks
	if i := sort.Search(len(marks), func(i int) bool { return int64(k.bytes-marks[i].bytes) < bytes }); i > 0 {
		return marks[i-1].commit
	}
	return k.log.floor.commit
}

// kept:   | through | releases | parcels |
// parcel: | first | last | time | op | at | count | bytes |
func (k *kept) encode(e *flat.Encoder) {
	e.Uints(uint64(k.through), k.releases, uint64(len(k.parcels)))
	for _, p := range k.parcels {
		e.Uints(uint64(p.First), uint64(p.Last), uint64(p.Time), uint64(p.Op), uint64(p.At), uint64(p.Count), uint64(p.Bytes))
	}
}

func (k *kept) decode(d *flat.Decoder) {
	k.through, k.releases = wire.Commit(d.Uint()), d.Uint()
	var parcels []logread.Parcel
	for i := range d.List("parcels", math.MaxInt32) {
		first, last, at := d.Uint(), d.Uint(), int64(d.Uint())
		p := logread.NewParcel(vsr.Op(d.Uint()), wire.Commit(d.Uint()))
		p.First, p.Last, p.Time = wire.Commit(first), wire.Commit(last), at
		p.Count, p.Bytes = int(d.AtMost("a parcel's records", vsr.MaxBody)), int(d.AtMost("a parcel's bytes", vsr.MaxBody))
		if last < first || p.At <= wire.Commit(last) || i > 0 && wire.Commit(first) <= parcels[i-1].Last {
			d.Fail("the parcel at commit %d is out of order", p.At)
		}
		parcels = append(parcels, p)
	}
	k.set(parcels)
}
