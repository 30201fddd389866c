package reads

import (
	"time"

	"corvale.example/harrowgate/internal/proto/wire"
)

// A read from 0 may end an answer among kept records, with released ones still
// ahead. Its next request must say wire.Fetch.Onward, or it is truncated. A Read
// cannot say that and an HTTPS caller need not know of it, so the edge also
// remembers where it left such readers: the last maxBookmarks, for bookmarkLife.
const (
	maxBookmarks = 1 << 14
	bookmarkLife = 10 * time.Minute
)

type bookmark struct {
	reader uint64
	after  wire.Commit
	prefix string
}

type bookmarks struct {
	left  map[bookmark]time.Duration
	order []bookmark // oldest first
}

func (b *bookmarks) add(now time.Duration, at *wire.Fetch) {
	if b.left == nil {
		b.left = map[bookmark]time.Duration{}
	}
	mark := bookmark{at.Reader, at.After, string(at.Prefix)}
	if _, known := b.left[mark]; !known {
		b.order = append(b.order, mark)
	}
	if b.left[mark] = now; len(b.order) > maxBookmarks {
		delete(b.left, b.order[0])
		b.order = b.order[1:]
	}
}

func (b *bookmarks) has(now time.Duration, at *wire.Fetch) bool {
	left, known := b.left[bookmark{at.Reader, at.After, string(at.Prefix)}]
	return known && now-left < bookmarkLife
}
