package reads

import (
	"time"

	"corvale.example/harrowgate/internal/proto/wire"
)

// A read from 0 may end an answer among kept records, with released ones still
// ahead. Its next request must say wire.Fetch.Onward, or it is truncated. So must one
// that began at a new position say wire.Fetch.Made. An HTTPS caller need not know of them,
// so the edge remembers where it left such readers: the last maxBookmarks, for bookmarkLife.
const (
	maxBookmarks = 1 << 14
	bookmarkLife = 10 * time.Minute
)

type bookmark struct {
	reader uint64
	after  wire.Commit
	prefix string
}

// A leaving is when a reader was left at a bookmark, and what it would say next.
type leaving struct {
	at              time.Duration
	onward, resumed bool
	made            wire.Commit
}

type bookmarks struct {
	left  map[bookmark]leaving
	order []bookmark // oldest first
}

// add marks the two places from which a client may go on: the answer's end, and its last record.
func (b *bookmarks) add(now time.Duration, r *wire.Fetch, a *Answer) {
	last := wire.Record{Commit: r.After}
	for _, data := range a.Records() {
		for len(data) > 0 {
			data, _ = last.NextStamped(data) // the client meets any error
		}
	}
	for _, after := range [...]wire.Commit{last.Commit, r.After} {
		b.put(bookmark{r.Reader, after, string(r.Prefix)}, leaving{now, r.Onward, r.Resumed, r.Made})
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
func (b *bookmarks) recall(now time.Duration, r *wire.Fetch) {
	if left, known := b.left[bookmark{r.Reader, r.After, string(r.Prefix)}]; known && now-left.at < bookmarkLife {
		r.Onward, r.Made, r.Resumed = r.Onward || left.onward, left.made, left.resumed
	}
}
