package logindex

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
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

// A writer makes a run in memory, from topics in order.
type writer struct {
	run      *run
	previous []byte
	encoded  []byte
}

func (w *writer) add(topic []byte, ops []vsr.Op) {
	r, shared := w.run, 0
	if n := len(r.pages); n == 0 || int64(len(r.data))-r.pages[n-1].offset >= pageBytes {
		r.pages = append(r.pages, page{first: bytes.Clone(topic), offset: int64(len(r.data))})
	} else {
		both := min(len(topic), len(w.previous))
		for shared+8 <= both && le.Uint64(topic[shared:]) == le.Uint64(w.previous[shared:]) {
			shared += 8
		}
		for shared < both && topic[shared] == w.previous[shared] {
			shared++
		}
	}
	w.previous, w.encoded = append(w.previous[:0], topic...), w.encoded[:0]
	last := r.from
	for _, op := range ops {
		w.encoded, last = binary.AppendUvarint(w.encoded, uint64(op-last)), op
	}
	r.data = append(append(r.data, byte(shared), byte(len(topic)-shared)), topic[shared:]...)
	r.data = append(binary.AppendUvarint(r.data, uint64(len(w.encoded))), w.encoded...)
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

// merge returns one run in memory for several that follow each other, or nil
// if one of them is damaged. Its data has room for so many more bytes.
func merge(fs vfs.FS, runs []*run, room int) *run {
	w := writer{run: &run{stretch: runs[len(runs)-1].stretch}}
	w.run.from, w.run.level, w.run.logBytes = runs[0].from, runs[0].level+1, 0
	q := cursorQueue{cursors: make([]cursor, len(runs))}
	for i, r := range runs {
		w.run.logBytes, room = w.run.logBytes+r.logBytes, room+pagesBytes(r.pages)
		q.cursors[i] = cursor{fs: fs, run: r}
		defer q.cursors[i].close()
		q.advance(i)
	}
	// Growing tens of megabytes would copy them several times, and each copy holds up the garbage collector's pauses.
	w.run.data = make([]byte, 0, room+room/8)
	var topic []byte
	var ops []vsr.Op
	for len(q.order) > 0 {
		topic, ops = append(topic[:0], q.least().topic...), ops[:0]
		for more := true; more; more = len(q.order) > 0 && bytes.Equal(q.least().topic, topic) {
			c := q.least()
			ops = appendOps(ops, c.run.from, c.ops, len(ops)+len(c.ops))
			q.advance(q.pop())
		}
		w.add(topic, ops)
	}
	for i := range q.cursors {
		if c := &q.cursors[i]; c.err != nil {
			c.run.damaged.Store(true)
			return nil
		}
	}
	return w.run
}

// A cursorQueue orders the cursors of consecutive runs by their topics, and then by their runs.
type cursorQueue struct {
	cursors []cursor
	order   []int // those that are at an item, greatest first
}

func (q *cursorQueue) least() *cursor { return &q.cursors[q.order[len(q.order)-1]] }

func (q *cursorQueue) pop() (i int) {
	i, q.order = q.order[len(q.order)-1], q.order[:len(q.order)-1]
	return i
}

// advance moves on a cursor that is not in the order, and puts it there if it has another item.
func (q *cursorQueue) advance(i int) {
	c := &q.cursors[i]
	if !c.next() {
		return
	}
	at := sort.Search(len(q.order), func(j int) bool {
		order := bytes.Compare(q.cursors[q.order[j]].topic, c.topic)
		return order < 0 || order == 0 && q.order[j] < i
	})
	q.order = append(q.order, 0)
	copy(q.order[at+1:], q.order[at:])
	q.order[at] = i
}
