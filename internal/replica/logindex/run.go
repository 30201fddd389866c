package logindex

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"math/bits"
	"sort"
	"sync/atomic"

	"github.com/zeebo/xxh3"

	"corvale.example/harrowgate/internal/base/vfs"
	"corvale.example/harrowgate/internal/proto/wire"
	"corvale.example/harrowgate/internal/replica/vsr"
)

// pageBytes is the size at which a page is full.
const pageBytes = 4 << 10

var errDamaged = errors.New("a page of the index is damaged")

// A run lists the topics written in the entries from one op until another, in
// order. It is cut into pages, and each page is items:
//
//	| shared 1 | rest length 1 | rest | ops length | ops |
//
// A topic is so many bytes of the one before it in the page, and then the rest.
// Its ops are the distances from each to the next, starting at the run's first.
// They and their length are LEB128 varints.
type run struct {
	stretch
	pages    []page
	verdicts []page // see runverdicts.go
	data     []byte // the pages of both sorts, if it is not a file
	// fileBytes is 0 unless it is a file.
	fileBytes int64
	damaged   atomic.Bool
}

// A stretch is the part of the log that a run describes.
type stretch struct {
	from, until vsr.Op
	last        wire.Commit // commit number
	sum         uint64      // of its last entry, which vouches for all before it
	logBytes    int64
	unjudged    vsr.Op // no entry before until carries the verdicts of this op or a later one; 0 if not known
	level       int    // how many times it has been merged
	// unlisted says that the run has no pages of topics, because they would be too large.
	unlisted bool
}

type page struct {
	first       []byte // topic
	offset, end int64
	sum         uint64
}

// appendOps decodes an item's ops, until there are limit in all.
func appendOps(ops []vsr.Op, op vsr.Op, encoded []byte, limit int) []vsr.Op {
	for len(encoded) > 0 && len(ops) < limit {
		distance, n := binary.Uvarint(encoded)
		if n <= 0 {
			break
		}
		op += vsr.Op(distance)
		ops, encoded = append(ops, op), encoded[n:]
	}
	return ops
}

// sharedBytes returns the length of the longest prefix that a and b have in common.
func sharedBytes(a, b []byte) (shared int) {
	both := min(len(a), len(b))
	for ; shared+8 <= both; shared += 8 {
		if differing := le.Uint64(a[shared:]) ^ le.Uint64(b[shared:]); differing != 0 {
			return shared + bits.TrailingZeros64(differing)/8
		}
	}
	for shared < both && a[shared] == b[shared] {
		shared++
	}
	return shared
}

// A writer makes a run in memory, from topics in order.
type writer struct {
	run     *run
	encoded []byte
}

// beginItem takes a topic, and exactly how many bytes it shares with the one before. endItem must follow.
func (w *writer) beginItem(topic []byte, shared int) {
	r := w.run
	if n := len(r.pages); n == 0 || int64(len(r.data))-r.pages[n-1].offset >= pageBytes {
		r.pages, shared = append(r.pages, page{first: bytes.Clone(topic), offset: int64(len(r.data))}), 0
	}
	r.data = append(r.data, byte(shared), byte(len(topic)-shared))
	r.data = append(r.data, topic[shared:]...)
}

func (w *writer) endItem(ops []vsr.Op) {
	r, encoded, last := w.run, w.encoded[:0], w.run.from
	for _, op := range ops {
		encoded, last = binary.AppendUvarint(encoded, uint64(op-last)), op
	}
	w.encoded, r.data = encoded, append(binary.AppendUvarint(r.data, uint64(len(encoded))), encoded...)
	r.pages[len(r.pages)-1].end = int64(len(r.data))
}

// A cursor goes forward through a run's items.
type cursor struct {
	fs   vfs.FS
	run  *run
	file vfs.File
	err  error
	read int // bytes so far

	nextPage   int
	buffer     []byte
	rest       []byte // of the page
	topic, ops []byte
	shared     int  // the bytes that topic shares with the one that the cursor was at before
	valid      bool // it is at an item
}

func (c *cursor) close() {
	if c.file != nil {
		_ = c.file.Close() // only read
	}
}

// seek moves on to the first topic that is not before target, if there is one.
func (c *cursor) seek(target []byte) bool {
	pages := c.run.pages
	if i := sort.Search(len(pages), func(i int) bool { return bytes.Compare(pages[i].first, target) > 0 }) - 1; i >= c.nextPage {
		c.nextPage, c.rest, c.valid = i, nil, false
	}
	for !c.valid || bytes.Compare(c.topic, target) < 0 {
		if !c.next() {
			return false
		}
	}
	return true
}

func (c *cursor) next() bool {
	c.valid = false
	if c.err != nil || len(c.rest) == 0 && !c.loadPage() {
		return false
	}
	// The page's checksum has passed, so these bytes are as add wrote them.
	shared, end := c.rest[0], 2+int(c.rest[1])
	if c.shared = int(shared); shared == 0 { // a page's first topic is whole
		c.shared = sharedBytes(c.topic, c.rest[2:end])
	}
	c.topic = append(c.topic[:shared], c.rest[2:end]...)
	size, n := binary.Uvarint(c.rest[end:])
	c.ops, c.rest, c.valid = c.rest[end+n:][:size], c.rest[end+n:][size:], true
	return true
}

func (c *cursor) loadPage() bool {
	if c.nextPage == len(c.run.pages) {
		return false
	}
	c.nextPage++
	return c.load(&c.run.pages[c.nextPage-1])
}

// load makes a page of the run c.rest.
func (c *cursor) load(p *page) bool {
	r, size := c.run, int(p.end-p.offset)
	c.read += size
	if r.fileBytes == 0 {
		c.rest = r.data[p.offset:p.end]
		return true
	}
	if c.file == nil {
		c.file, c.err = c.fs.Open(r.name(), 0)
		if c.err != nil {
			c.file = nil
			return false
		}
	}
	c.buffer = append(c.buffer[:0], make([]byte, size)...)
	if _, err := c.file.ReadAt(c.buffer, p.offset); err != nil || xxh3.Hash(c.buffer) != p.sum {
		c.err = cmp.Or(err, errDamaged)
		return false
	}
	c.rest = c.buffer
	return true
}

// pagesBytes returns the bytes of some pages of a run.
func pagesBytes(pages []page) int {
	if len(pages) == 0 {
		return 0
	}
	return int(pages[len(pages)-1].end - pages[0].offset)
}
