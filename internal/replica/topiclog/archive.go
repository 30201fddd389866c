package topiclog

import (
	"sort"

	"corvale.example/harrowgate/internal/base/flat"
	"corvale.example/harrowgate/internal/proto/rule"
	"corvale.example/harrowgate/internal/proto/wire"
	"corvale.example/harrowgate/internal/replica/checkpoint"
)

// With an archive, the log between the floor and the local floor is in a store. The floor and all that is released stay as they are.

// listing is how far the ledger knows where each topic's records lie. The local floor stays behind it, so that a reader whose
// prefix has no record in the archive can pass over that without asking the store. Unlike the sweep's bound, it does not wait for the least age.
type listing struct {
	current wire.Commit // of the pass that is under way
	done    wire.Commit // of the last whole pass
}

// beginListing follows beginPass.
func (st *State) beginListing() {
	l, marks := &st.release.listing, st.retention.marks
	if !st.host.Archives() {
		return
	} else if st.host.DiskFull() {
		l.current = st.entry.Commit
	}
	if n := sort.Search(len(marks), func(i int) bool { return st.entry.Bytes-marks[i].bytes < uint64(st.limits.Current().KeepBytes) }); n > 0 {
		l.current = max(l.current, marks[n-1].commit)
	}
}

// listsThrough returns the commit number through which the pass enters every topic that has a record in the ledger.
func (r *release) listsThrough() wire.Commit { return max(r.bound.commit, r.listing.current) }

// Listed returns how far the local floor may rise.
func (st *State) Listed() wire.Commit { return st.release.listing.done }

// localFloor returns the last mark at or below the local floor, or the floor.
func (st *State) localFloor() mark { return st.retention.before(st.host.LocalFloor()) }

// LocalBytes returns about the size of the log that the replicas' disks must have.
func (st *State) LocalBytes() uint64 { return st.entry.Bytes - st.localFloor().bytes }

// ThinMarks follows a rise of the local floor. Marks are left as far apart as the disks' log needs, so it drops most of those below.
func (st *State) ThinMarks() {
	r, local := &st.retention, st.host.LocalFloor()
	last, thinned := r.floor, make([]mark, 0, len(r.marks))
	for i, m := range r.marks {
		if i+1 < len(r.marks) && r.marks[i+1].commit <= local {
			next := r.marks[i+1]
			if next.bytes-last.bytes < (st.entry.Bytes-next.bytes)/marksPerLog && next.time-last.time <= (st.entry.Time-next.time)/marksPerLog {
				continue
			}
		}
		last, thinned = m, append(thinned, m)
	}
	r.marks = thinned
}

// Last implements logread.Ledger.
func (l *ledger) Last(prefix []byte) wire.Commit {
	l.mu.Lock()
	defer l.mu.Unlock()
	e := l.prefix(prefix)
	return max(e.released, e.newest)
}

// quietNodes bounds the search of Quiet.
const quietNodes = 64

// Quiet implements logread.Ledger.
func (l *ledger) Quiet(prefix []byte, after wire.Commit) (through wire.Commit) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if after < l.prefix(prefix).released {
		return after
	}
	var buffer [quietNodes]link
	open := append(buffer[:0], l.beneath(prefix))
	through = none
	for i := 0; i < len(open) && open[i] != 0; i++ {
		switch n := l.at(open[i]); {
		case n.newest <= after || n.oldest == none:
		case n.oldest > after:
			through = min(through, n.oldest-1)
		case open[i]&leafLink != 0:
			through = min(through, l.gaps.around(flat.Ref(open[i]&^leafLink), after).to-1)
		case len(open)+len(n.children) > quietNodes:
			return after
		default:
			open = append(open, n.children[:]...)
		}
	}
	return through
}

// archivedGaps returns the commit number through which gaps give way to later ones, if there are too many. It is 0 without an archive.
func (st *State) archivedGaps() wire.Commit {
	if st.release.gaps.count+1 < maxRecordGaps || st.release.listing.done == 0 {
		return 0
	}
	return st.host.LocalFloor()
}

// showGaps gives readers the gaps between records. A gateway that has had its old commands then gets to a new one without the store.
func (r *release) showGaps() {
	l, gaps := r.ledger, r.gaps.clone()
	l.mu.Lock()
	defer l.mu.Unlock()
	l.gaps = gaps
}

// ListingSection is loaded after ReleaseSection.
//
//	| current | done |
var ListingSection = checkpoint.Section[*State]{
	Name: "listing", Since: rule.Archive,
	Capture: func(st *State) checkpoint.Image {
		l := st.release.listing
		if l.current == 0 {
			return checkpoint.Image{}
		}
		return checkpoint.Image{Write: func(e *flat.Encoder) { e.Uints(uint64(l.current), uint64(l.done)) }}
	},
	Load: func(st *State, d *flat.Decoder) {
		st.release.listing = listing{wire.Commit(d.Uint()), wire.Commit(d.Uint())}
		st.release.showGaps()
	},
}
