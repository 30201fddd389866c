package topiclog

import (
	"math"
	"sort"
	"time"
)

// untilAged returns the log time until the age limit passes the next mark, or until an entry would leave one.
func (st *State) untilAged() time.Duration {
	r := &st.retention
	if next := sort.Search(len(r.marks), func(i int) bool { return r.marks[i].commit > st.release.cutForAll() }); next < len(r.marks) {
		return st.limits.Current().MaxAge - (st.entry.Time - r.marks[next].time)
	}
	return max(minMarkTime, (st.entry.Time-r.floor.time)/marksPerLog)
}

// untilOldEnough returns the log time until the least age lets the sweep go further, if it holds anything.
func (st *State) untilOldEnough() (_ time.Duration, holds bool) {
	r, least := &st.retention, st.host.MinAge()
	if least == 0 || st.release.bound.commit >= st.entry.LastRecord {
		return 0, false
	}
	if next := sort.Search(len(r.marks), func(i int) bool { return r.marks[i].commit > st.release.bound.commit }); next < len(r.marks) {
		return least - (st.entry.Time - r.marks[next].time), true
	}
	return max(minMarkTime, (st.entry.Time-r.floor.time)/marksPerLog), true // an entry then leaves a mark
}

// Expired reports whether the next pass of the sweep would release records for their age.
func (st *State) Expired() bool {
	if in, holds := st.untilOldEnough(); holds && in <= 0 && st.host.DiskFull() {
		return true
	}
	marks := st.retention.marks
	next := sort.Search(len(marks), func(i int) bool { return marks[i].commit > st.release.cutForAll() })
	return st.limits.Current().MaxAge > 0 && next < len(marks) && st.entry.Time-marks[next].time >= st.limits.Current().MaxAge
}

// UntilAgeReleases returns the log time until Limits.MaxAge or the least age lets the sweep go further, if either will.
func (st *State) UntilAgeReleases() (in time.Duration, pending bool) {
	in = math.MaxInt64
	if st.limits.Current().MaxAge > 0 && st.Floor() < st.entry.Commit {
		in, pending = st.untilAged(), true
	}
	if oldEnough, holds := st.untilOldEnough(); holds {
		in, pending = min(in, oldEnough), true
	}
	return in, pending
}
