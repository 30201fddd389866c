package volume

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"sort"

	"corvale.example/harrowgate/internal/archive/blocks"
	"corvale.example/harrowgate/internal/proto/wire"
	"corvale.example/harrowgate/internal/replica/vsr"
)

// A Source reads parts from a store, or from a cache of it. It gives all of them or an error.
type Source interface {
	Load(parts ...Part) ([]*Content, error)
}

// A Reader finds things in one volume. It keeps nothing, and passes on its source's errors.
type Reader struct {
	Source
	*Head
}

// Open reads a volume's head. The reader gives only the label's entries, since the volume's others may be pruned, or of a history that was given up.
func Open(s Source, l *Label) (Reader, error) {
	if l.Lock != 0 {
		return Reader{}, &ObjectError{l.Head.Name, ErrLocked}
	}
	loaded, err := s.Load(l.Part())
	if err != nil {
		return Reader{}, err
	}
	head := loaded[0].Head
	if head.Span != l.Span {
		head = new(*head)
		head.Span = l.Span
	}
	return Reader{s, head}, nil
}

// from returns the rows of one page, from the first that has reached something. Later spans must have reached it too.
func (r Reader) from(reached func(*Span) bool) ([]Row, error) {
	search := func(rows []Row) []Row {
		return rows[sort.Search(len(rows), func(i int) bool { return rows[i].Last >= r.First && reached(&rows[i].Span) }):]
	}
	pages := search(r.table)
	if len(pages) == 0 || !reached(&r.Span) {
		return nil, nil
	}
	page, err := r.Load(Part{Kind: KindTable, Ref: pages[0].Ref})
	if IsDamage(err) {
		return nil, &TableError{min(r.Commit, Reach(pages, err)), pages[0].Last, err}
	} else if err != nil {
		return nil, err
	}
	if rows := page[0].rows; rows[0].First != pages[0].First || rows[len(rows)-1].Last != pages[0].Last || rows[len(rows)-1].Commit != pages[0].Commit {
		return nil, misplaced(pages[0].Ref)
	}
	return r.clip(search(page[0].rows)), nil
}

// A TableError says that the entries through a commit number cannot be found, since their page of the table is missing or damaged.
type TableError struct {
	Through wire.Commit
	Last    vsr.Op // of that one page
	error
}

func (e *TableError) Unwrap() error { return e.error }

// Reach returns the last commit number of the rows that are lost with the first, given the error in reading that one.
// A missing object takes all of its blocks. A block that has another checksum says nothing of its neighbours.
func Reach(rows []Row, err error) wire.Commit {
	last := 0
	for errors.Is(err, blocks.ErrMissing) && last+1 < len(rows) && rows[last+1].Name == rows[0].Name {
		last++
	}
	return rows[last].Commit
}

// Rows returns all of the label's blocks.
func (r Reader) Rows() (rows []Row, _ error) {
	var pages []Part
	for i := range r.table {
		if page := &r.table[i]; page.Last >= r.First && page.First <= r.Last {
			pages = append(pages, Part{Kind: KindTable, Ref: page.Ref})
		}
	}
	contents, err := r.Load(pages...)
	if err != nil {
		return nil, err
	}
	for _, c := range contents {
		rows = append(rows, c.rows...)
	}
	return r.clip(rows[searchOp(rows, r.First):]), nil
}

// clip confines rows to the label's entries. The first row has some of those.
func (r Reader) clip(rows []Row) []Row {
	if len(rows) == 0 || rows[0].First >= r.First && rows[len(rows)-1].Last <= r.Last {
		return rows
	}
	rows = slices.Clone(rows[:min(len(rows), searchOp(rows, r.Last)+1)])
	if first := &rows[0]; first.First < r.First {
		first.First, first.After = r.First, r.After
	}
	if last := &rows[len(rows)-1]; last.Last > r.Last {
		last.Last, last.Commit, last.Stamp = r.Last, r.Commit, r.Stamp
	}
	return rows
}

func misplaced(ref blocks.Ref) error {
	return &ObjectError{ref.Name, fmt.Errorf("%w: the block at offset %d is not what its volume says", blocks.ErrDamaged, ref.Offset)}
}

// RowsFrom returns the block that has an op, and some that follow it. It returns none if the volume ends before that.
func (r Reader) RowsFrom(op vsr.Op) ([]Row, error) {
	return r.from(func(s *Span) bool { return s.Last >= op })
}

// RowsAt is RowsFrom for the first entry that reaches a commit number.
func (r Reader) RowsAt(number wire.Commit) ([]Row, error) {
	return r.from(func(s *Span) bool { return s.Commit >= number })
}

func partsOf(rows []Row) []Part {
	parts := make([]Part, len(rows))
	for i := range rows {
		parts[i] = rows[i].Part()
	}
	return parts
}

// Prefetch asks a source that has a cache for some blocks.
func (r Reader) Prefetch(rows ...Row) { _, _ = r.Load(partsOf(rows)...) }

// Entries returns those of some blocks.
func (r Reader) Entries(rows ...Row) (entries []vsr.Entry, _ error) {
	contents, err := r.Load(partsOf(rows)...)
	if err != nil {
		return nil, err
	}
	for i, c := range contents {
		first := c.Entries[0].Op
		if first > rows[i].First || c.Entries[len(c.Entries)-1].Op < rows[i].Last {
			return nil, misplaced(rows[i].Ref)
		}
		entries = append(entries, c.Entries[rows[i].First-first:rows[i].Last+1-first]...)
	}
	return entries, nil
}

// Older returns the commit number of the last of the blocks' stamps that is old and not above end, or 0. Between
// after and end, a stamp that is old must follow only such ones.
func (r Reader) Older(after, end wire.Commit, old func(Stamp) bool) (wire.Commit, error) {
	end = min(end, r.Commit)
	through, next := Older(r.table, func(r *Row) *Span { return &r.Span }, after, end, old)
	if next == len(r.table) {
		return through, nil
	}
	rows, err := r.RowsFrom(r.table[next].First)
	within, _ := Older(rows, func(r *Row) *Span { return &r.Span }, after, end, old)
	return max(through, within), err
}

// Older is Reader.Older for any consecutive spans. It also returns the place of the first one that it could not pass.
func Older[T any](list []T, spanOf func(*T) *Span, after, end wire.Commit, old func(Stamp) bool) (through wire.Commit, next int) {
	for next = sort.Search(len(list), func(i int) bool { return spanOf(&list[i]).Commit > after }); next < len(list); next++ {
		if stamp := spanOf(&list[next]).Stamp; stamp.Commit > after {
			if stamp.Commit > end || !old(stamp) {
				break
			}
			through = stamp.Commit
		}
	}
	return through, next
}

// A search gives up rather than read more than maxSearchBytes of leaves. It reads at least a few, even if they are much of a small volume.
const (
	maxSearchBytes = 1 << 20
	searchShare    = 64 // of the volume
	fewLeaves      = 2
)

// Find returns in order the entries that can have a topic with one of some prefixes, and the bytes of index that it read.
// If they are so many that the whole volume should be read, it returns none, and sparse is false.
func (r Reader) Find(prefixes [][]byte) (ops []vsr.Op, sparse bool, cost int, _ error) {
	directories, within := pick(r.index, prefixes, KindDirectory)
	if within > maxSearchBytes {
		return nil, false, 0, nil
	}
	contents, err := r.Load(directories...)
	if err != nil {
		return nil, false, 0, err
	}
	var links []link
	for _, c := range contents {
		links = append(links, c.links...)
	}
	leaves, within := pick(links, prefixes, KindLeaf)
	if int64(within) > min(maxSearchBytes, r.Bytes/searchShare) && len(leaves) > fewLeaves*len(prefixes) {
		return nil, false, 0, nil
	}
	if contents, err = r.Load(leaves...); err != nil {
		return nil, false, 0, err
	}
	// Every pass of a wide reader comes this way, so the search ends as soon as it has too many.
	most, dense := r.blocks/2+1, false
	tooMany := func() bool {
		slices.Sort(ops)
		ops = slices.Compact(ops)
		return len(ops) > most
	}
	for _, c := range contents {
		cost += len(c.leaf)
		eachTopic(c.leaf, func(topic, encoded []byte) bool {
			if slices.ContainsFunc(prefixes, func(prefix []byte) bool { return bytes.HasPrefix(topic, prefix) }) {
				ops = appendOps(ops, r.table[0].First, encoded)
			}
			dense = len(ops) > 2*most && tooMany()
			return !dense
		})
		if dense {
			return nil, false, cost, nil
		}
	}
	if tooMany() {
		return nil, false, cost, nil
	}
	return slices.DeleteFunc(ops, func(op vsr.Op) bool { return op < r.First || op > r.Last }), true, cost, nil
}

// pick returns those of some links that can lead to one of the prefixes, and the bytes of leaves that are sure to have nothing else.
func pick(links []link, prefixes [][]byte, kind Kind) (parts []Part, within int) {
	next := 0
	for _, prefix := range prefixes {
		first := sort.Search(len(links), func(i int) bool { return bytes.Compare(links[i].first, prefix) > 0 }) - 1
		for i := max(first, next); i < len(links) && (i == first || bytes.HasPrefix(links[i].first, prefix)); i++ {
			parts, next = append(parts, Part{Kind: kind, Ref: links[i].Ref}), i+1
			if next < len(links) && bytes.HasPrefix(links[i].first, prefix) && bytes.HasPrefix(links[next].first, prefix) {
				within += links[i].bytes
			}
		}
	}
	return parts, within
}

// Needed returns the blocks from that of an op through that of its verdicts, as far as this volume knows and has them. It stops once they have so many bytes.
func (r Reader) Needed(op vsr.Op, bytes int64) (needed []Row, _ error) {
	for through := op; op <= min(through, r.Last) && bytes > 0; {
		rows, err := r.RowsFrom(op)
		if err != nil || len(rows) == 0 {
			return needed, err
		}
		if len(needed) == 0 {
			through = max(op, rows[0].Judged)
		}
		for i := 0; i < len(rows) && rows[i].First <= through && bytes > 0; i++ {
			needed, bytes = append(needed, rows[i]), bytes-rows[i].Bytes
		}
		op = needed[len(needed)-1].Last + 1
	}
	return needed, nil
}
