package reads

import (
	"time"

	"corvale.example/harrowgate/internal/proto/wire"
)

// A read from 0 may end an answer among kept records, with released ones still
// ahead. Its next request must say wire.Fetch.Onward, or it is truncated. So must one
// that began at a new position say wire.Fetch.Made. An HTTPS caller need not know of them,
// so the edge remembers where it left such readers: the last maxBookmarks, for bookmarkLife.
// Other callers of the credential may come to the same number, so the door marks such a reader's cursor.
const (
	maxBookmarks = 1 << 14
	bookmarkLife = 10 * time.Minute
)

type bookmark struct {
	reader uint64
	after  wire.Commit
	prefix string
	share  wire.Share
}

func bookmarkAt(r *wire.Fetch, after wire.Commit) bookmark {
	return bookmark{r.Reader, after, string(r.Prefix), r.Share}
}

// A leaving is when a reader was left at a bookmark, and what it would say next.
type leaving struct {
	at              time.Duration
	after           wire.Commit // no record lies between the bookmark and here
	onward, resumed bool
	made            wire.Commit
}

// A midway is how a reader would go on from before an answer's last record.
type midway struct {
	last bookmark
	leaving
}

type bookmarks struct {
	left  map[bookmark]leaving
	order []bookmark // oldest first
}

// add marks the two places from which a client goes on after a whole answer: its end, and its
// last record. That stands for the end, since what the reader was excused may lie between them.
func (b *bookmarks) add(now time.Duration, r *reader, a *Answer) {
	last := wire.Record{Commit: r.After}
	for _, data := range a.Records() {
		for len(data) > 0 {
			data, _ = last.NextStamped(data) // the client meets any error
		}
	}
	left := leaving{now, r.After, r.Onward, r.Resumed, r.Made}
	for _, after := range [...]wire.Commit{last.Commit, r.After} {
		b.put(bookmarkAt(&r.Fetch, after), left)
	}
	left.onward = r.Onward || r.cameOnward
	a.midway = &midway{bookmarkAt(&r.Fetch, last.Commit), left}
}

// Bookmarked reports whether the answer's client can go on only from its ends, or from a Core.Bookmark.
func (a *Answer) Bookmarked() bool { return a.midway != nil }

// Bookmark notes that a door leaves its client within an answer.
func (c *Core) Bookmark(now time.Duration, a *Answer, after wire.Commit) {
	if a.Bookmarked() && after < a.midway.last.after {
		mark, left := a.midway.last, a.midway.leaving
		mark.after, left.after, left.at = after, after, now
		c.bookmarks.put(mark, left)
	}
}

func (b *bookmarks) put(mark bookmark, left leaving) {
	if b.left == nil {
		b.left = map[bookmark]leaving{}
	}
	if _, known := b.left[mark]; !known {
		b.order = append(b.order, mark)
	}
	b.left[mark] = left
	if len(b.order) > maxBookmarks {
		delete(b.left, b.order[0])
		b.order = b.order[1:]
	}
}

// recall completes the request of a reader that goes on from a bookmark.
func (b *bookmarks) recall(now time.Duration, r *reader) {
	mark := bookmarkAt(&r.Fetch, r.After)
	left, known := b.left[mark]
	if !known || now-left.at >= bookmarkLife {
		return
	}
	r.released = left.after > r.After // it may be another caller of the same credential
	r.After, r.Onward, r.Made, r.Resumed = left.after, r.Onward || left.onward, left.made, left.resumed
	left.at = now // a reader of several groups stays here while it pages through another
	b.left[mark] = left
}
