package reads

import (
	"bytes"
	"slices"
	"sort"

	"corvale.example/harrowgate/internal/proto/wire"
)

// A reader's place goes with it through every scan and every answer of the feed, and only a replica judges it.
// The feed serves a place that it knows to be of its own history, and leaves any other to a scan.

// maxFeedViews bounds the views that the feed remembers. A reader from an older one needs one scan.
const maxFeedViews = 64

// A feedView is a series of the feed's answers that were all of one view.
type feedView struct {
	id      wire.ViewID
	earlier bool // see wire.Delivery.Earlier
	through wire.Commit
}

// feedViews lists those, oldest first. The last ends at the feed's position.
type feedViews []feedView

func (v feedViews) add(m *wire.Delivery) feedViews {
	if n := len(v); n > 0 && v[n-1].id == m.View && v[n-1].earlier == m.Earlier {
		v[n-1].through = m.Through
		return v
	}
	return append(v, feedView{m.View, m.Earlier, m.Through})
}

// at returns the id of a view whose history has a commit number. For a record's number,
// that is the view which gave it out. The id is zero beyond the feed's last view.
func (v feedViews) at(number wire.Commit) feedView {
	if i := sort.Search(len(v), func(i int) bool { return v[i].through >= number }); i < len(v) {
		return v[i]
	}
	return feedView{}
}

// has reports whether a place is known to be of the feed's history. A bare number is, since the feed spans no skip.
func (v feedViews) has(place wire.Place) bool {
	return place.View == 0 || slices.ContainsFunc(v, func(f feedView) bool { return f.id == place.View && place.After <= f.through })
}

// forgetViews drops the oldest views, with their records, while there are too many.
func (f *feed) forgetViews() {
	for ; len(f.views) > maxFeedViews; f.views = f.views[1:] {
		for len(f.chunks) > 0 && f.chunks[0].through <= f.views[0].through {
			f.dropChunk()
		}
	}
}

// mayServe reports whether the feed may take a reader on. One that a replica has just placed beyond the feed may wait for it.
func (f *feed) mayServe(r *reader) bool {
	return f.views.has(r.Place()) || r.sourced && r.After >= f.position
}

// raise moves a reader that the feed serves up to a commit number, unless it is there already.
func (f *feed) raise(r *reader, to wire.Commit) {
	if to > r.After {
		r.After, r.View = to, f.views.at(to).id
	}
}

// follow moves a reader to the end of a replica's answer.
func (r *reader) follow(m *wire.Delivery) {
	r.passed = m.Accepted
	if m.View == 0 && m.Released { // format 4 does not say what the reader has accepted
		if r.passed = r.Accepted; r.AcceptsAll() || r.Accepted == wire.BeforeFormat5 {
			r.passed, r.Onward = m.Head, true
		}
	}
	r.After, r.View, r.Accepted = max(r.After, m.Through), m.View, r.passed
	if m.View == 0 && !m.Onward {
		r.Accepted = 0
	}
	// Format 4 cannot date a release, so there the agreement to skip stays open until the client is answered.
	r.Onward = r.Onward && m.Onward && m.View == 0
	r.released, r.sure = r.released || m.Released, r.sure || m.Sure
	r.lacks = r.lacks || m.Released && !m.Foretold
}

// A lastPlace is where a client's last answer left it. It completes the next read of a client that brings
// only a commit number, so that such a client is judged as exactly as any other while it keeps its connection.
type lastPlace struct {
	wire.Place
	prefix []byte
	told   wire.Commit // the client has been told of the losses that Accepted covers above here
}

// move follows an answer to a client that stood after a commit number.
func (l *lastPlace) move(after wire.Commit, to wire.Place, prefix []byte) {
	if to.Accepted != l.Accepted || !bytes.Equal(prefix, l.prefix) {
		l.told = after
	}
	l.Place, l.prefix = to, prefix
}

func (l *lastPlace) complete(read *wire.Fetch) {
	switch {
	case !read.Place().Bare() || !bytes.Equal(read.Prefix, l.prefix):
	case read.After == l.After:
		read.SetPlace(l.Place)
	case read.After >= l.told: // it has dropped an answer, or read a stretch on another connection
		read.SetPlace(wire.Place{Accepted: l.Accepted}.At(read.After))
	}
}
