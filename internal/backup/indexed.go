package backup

import (
	"cmp"
	"context"
	"errors"
	"iter"
	"slices"

	"corvale.example/harrowgate/internal/archive/volume"
	"corvale.example/harrowgate/internal/backup/bucket"
	"corvale.example/harrowgate/internal/backup/catalog"
	"corvale.example/harrowgate/internal/replica/broker"
	"corvale.example/harrowgate/internal/replica/vsr"
)

// maxRange bounds one request for blocks.
const maxRange = 4 << 20

// A storeSource implements volume.Source, for one goroutine. It keeps the last page of a table.
type storeSource struct {
	ctx     context.Context
	archive *Archive
	store   bucket.Store // nil for the archive's own
	page    volume.Part
	table   []*volume.Content
	damaged string // the last object that was missing or damaged
}

func (s *storeSource) Load(parts ...volume.Part) (contents []*volume.Content, _ error) {
	if len(parts) == 1 && parts[0] == s.page {
		return s.table, nil
	}
	for _, r := range volume.Ranges(parts, maxRange) {
		name, offset, length := r.Where()
		stored, failure := cmp.Or(s.store, s.archive.Store).GetRange(s.ctx, name, offset, length)
		for i := range r {
			c, err := r.Open(i, stored, failure)
			if volume.IsDamage(err) {
				s.damaged = name
			}
			if err != nil {
				return nil, err
			}
			contents = append(contents, c)
		}
		s.archive.read.Add(int64(length))
	}
	if len(parts) == 1 && parts[0].Kind == volume.KindTable {
		s.page, s.table = parts[0], contents
	}
	return contents, nil
}

// A finding is what a volume's index says of a prefix.
type finding struct {
	head *volume.Head // nil if all of the volume must be read
	ops  []vsr.Op
}

// search looks in a volume. Damage only costs time, since the chain's pieces have the entries.
func (a *Archive) search(ctx context.Context, p catalog.Piece, prefix string) (finding, error) {
	contents, err := a.get(ctx, p.Name())
	var head *volume.Content
	if err == nil {
		head, err = volume.Parse(volume.KindHead, contents)
	}
	var ops []vsr.Op
	var sparse bool
	if err == nil && !head.Head.Undated {
		ops, sparse, _, err = volume.Reader{Source: &storeSource{ctx: ctx, archive: a}, Head: head.Head}.Find([][]byte{[]byte(prefix)})
	}
	if sparse {
		return finding{head.Head, ops}, nil
	} else if volume.IsDamage(err) {
		err = nil
	}
	return finding{}, err
}

// findings searches the volumes that have any of a chain's entries from one op through another.
func (a *Archive) findings(ctx context.Context, chain *catalog.Chain, from, through vsr.Op, prefix string) iter.Seq2[finding, error] {
	return ahead(ctx, func(yield func(func(context.Context) (finding, error)) bool) {
		folder, after := catalog.ObjectsFrom(catalog.VolumePrefix, chain.Number, from)
		for name, err := range a.Store.List(ctx, folder, after) {
			p, ok := catalog.ParsePiece(name)
			if err != nil {
				yield(func(context.Context) (finding, error) { return finding{}, err })
			}
			if err != nil || ok && (p.First > through || !yield(func(ctx context.Context) (finding, error) { return a.search(ctx, p, prefix) })) {
				return
			}
		}
	})
}

// entriesOf is Entries, but up to one op it leaves out most of those that have no write to a prefix, nor the verdicts on such a write.
// The state is of that op.
func (a *Archive) entriesOf(ctx context.Context, chain *catalog.Chain, from, through vsr.Op, prefix string, state *broker.Broker) iter.Seq2[[]vsr.Entry, error] {
	jobs := matchReader{a, chain, through, state}.jobs(ctx, from, prefix)
	return func(yield func([]vsr.Entry, error) bool) {
		var last vsr.Header
		for entries, err := range ahead(ctx, jobs) {
			for len(entries) > 0 && entries[0].Op <= last.Op {
				entries = entries[1:]
			}
			if len(entries) > 0 && err == nil {
				err = checkLink(chain, &last, entries)
			}
			if (len(entries) > 0 || err != nil) && !yield(entries, err) {
				return
			}
		}
	}
}

// A matchReader reads single entries of a chain, with those that follow as far as their verdicts.
type matchReader struct {
	archive *Archive
	chain   *catalog.Chain
	through vsr.Op // all later entries are read anyway
	state   *broker.Broker
}

// jobs gives those that read the chain from an op on. Their entries may overlap.
func (m matchReader) jobs(ctx context.Context, from vsr.Op, prefix string) iter.Seq[entriesJob] {
	return func(yield func(entriesJob) bool) {
		next := from
		for f, err := range m.archive.findings(ctx, m.chain, from, m.through, prefix) {
			if err != nil {
				yield(func(context.Context) ([]vsr.Entry, error) { return nil, err })
				return
			} else if f.head == nil || f.head.Last < next {
				continue
			}
			if next < f.head.First {
				for job := range m.archive.pieces(ctx, m.chain, next, f.head.First-1) {
					if !yield(job) {
						return
					}
				}
				f.ops = slices.Insert(f.ops, 0, f.head.First-1) // for the verdicts on those
			}
			for _, op := range f.ops {
				if op+1 >= next && op >= from && op <= m.through && !yield(func(ctx context.Context) ([]vsr.Entry, error) { return m.read(ctx, f.head, op) }) {
					return
				}
			}
			next = min(f.head.Last, m.through) + 1
		}
		m.archive.pieces(ctx, m.chain, next, m.chain.Head)(yield)
	}
}

// read returns entries from an op on, until one carries the verdicts of that op or a later one.
func (m matchReader) read(ctx context.Context, head *volume.Head, op vsr.Op) (entries []vsr.Entry, err error) {
	decoder, judged := m.state.NewDecoder(), false
	take := func(more []vsr.Entry) {
		for i := 0; i < len(more) && !judged; i++ {
			if e := &more[i]; e.Op >= op {
				decoder.Decode(nil, e, func([]byte) bool { return false }, func(of vsr.Op, _ []byte) { judged = judged || of >= op })
				entries, judged = append(entries, *e), judged || e.Op >= m.through
			}
		}
	}
	r := volume.Reader{Source: &storeSource{ctx: ctx, archive: m.archive}, Head: head}
	rows, err := r.Needed(max(op, head.First), pieceBytes)
	var near []vsr.Entry
	if err == nil {
		near, err = r.Entries(rows...)
	}
	if err != nil && !volume.IsDamage(err) {
		return nil, err
	}
	next := max(op, head.First)
	if take(near); len(entries) > 0 {
		next = entries[len(entries)-1].Op + 1
	}
	if judged {
		return entries, nil
	}
	for job := range m.archive.pieces(ctx, m.chain, next, m.through) {
		more, err := job(ctx)
		if take(more); err != nil || judged {
			return entries, err
		}
	}
	return entries, nil
}

// checkLink fails unless some entries can follow the last that was read of a chain, which it then replaces.
func checkLink(chain *catalog.Chain, last *vsr.Header, entries []vsr.Entry) (err error) {
	first, end := &entries[0], &entries[len(entries)-1]
	if last.Op != 0 && first.Op == last.Op+1 && first.Parent != last.Sum || end.Op == chain.Head && end.Sum != chain.HeadSum {
		err = damaged(describeEntries(chain, first.Op, end.Op), errors.New("it is of another log"))
	}
	*last = end.Header
	return err
}
