package logindex

import (
	"encoding/binary"
	"sort"

	"corvale.example/harrowgate/internal/base/vfs"
	"corvale.example/harrowgate/internal/proto/wire"
	"corvale.example/harrowgate/internal/replica/vsr"
)

// A run also has a copy of the verdicts that its entries carry for entries far before them. Without
// it, each pass over a few entries would read on until it found theirs. They are items in pages, in order of op:
//
//	| op | length | verdicts |
//
// The op and length are LEB128 varints. A page's key is its first op, in eight big-endian bytes.

func appendVerdictItem(items []byte, op vsr.Op, verdicts []byte) []byte {
	return append(binary.AppendUvarint(binary.AppendUvarint(items, uint64(op)), uint64(len(verdicts))), verdicts...)
}

func nextVerdictItem(items []byte) (op vsr.Op, verdicts, rest []byte) {
	c := wire.NewCursor(items)
	op, verdicts = vsr.Op(c.Varint()), c.Bytes(int(c.Varint()))
	return op, verdicts, c.Rest()
}

func (p *page) firstOp() vsr.Op { return vsr.Op(binary.BigEndian.Uint64(p.first)) }

// addVerdicts puts items into a run that is still in memory. Only the first for each op counts.
func (r *run) addVerdicts(items []byte) {
	for last := vsr.Op(0); len(items) > 0; {
		op, verdicts, rest := nextVerdictItem(items)
		if items = rest; op <= last {
			continue
		}
		if n := len(r.verdicts); n == 0 || int64(len(r.data))-r.verdicts[n-1].offset >= pageBytes {
			r.verdicts = append(r.verdicts, page{first: binary.BigEndian.AppendUint64(nil, uint64(op)), offset: int64(len(r.data))})
		}
		r.data, last = appendVerdictItem(r.data, op, verdicts), op
		r.verdicts[len(r.verdicts)-1].end = int64(len(r.data))
	}
}

// verdictItems returns the items of runs that follow each other. It reports false if one is damaged.
func verdictItems(fs vfs.FS, runs []*run) (items []byte, ok bool) {
	size := 0
	for _, r := range runs {
		size += pagesBytes(r.verdicts)
	}
	items = make([]byte, 0, size)
	for _, r := range runs {
		c := cursor{fs: fs, run: r}
		for i := 0; i < len(r.verdicts) && c.load(&r.verdicts[i]); i++ {
			items = append(items, c.rest...)
		}
		if c.close(); c.err != nil {
			r.damaged.Store(true)
			return nil, false
		}
	}
	return items, true
}

// findVerdicts looks in the run of an op, and in those after it as far as its verdicts can lie.
func (x *Index) findVerdicts(op vsr.Op) (verdicts []byte, found bool) {
	runs := x.list()
	runs = runs[search(runs, op):]
	for i, distance := 0, int64(0); i < len(runs) && distance < maxVerdictDistance; i++ {
		r := runs[i]
		if i > 0 {
			distance += r.logBytes
		}
		if len(r.verdicts) == 0 {
			continue
		}
		after := sort.Search(len(r.verdicts), func(j int) bool { return r.verdicts[j].firstOp() > op })
		if after == 0 {
			break
		}
		if nearest, verdicts := r.verdictsFrom(x.fs, &r.verdicts[after-1], op); nearest != 0 || after < len(r.verdicts) {
			return verdicts, nearest == op
		}
	}
	return nil, false
}

// verdictsFrom returns a page's first item that is not before an op. Its op is 0 if there is none.
func (r *run) verdictsFrom(fs vfs.FS, p *page, from vsr.Op) (op vsr.Op, verdicts []byte) {
	c := cursor{fs: fs, run: r}
	defer c.close()
	if !c.load(p) {
		r.damaged.Store(true)
	}
	for items := c.rest; len(items) > 0; {
		if op, verdicts, items = nextVerdictItem(items); op >= from {
			return op, verdicts
		}
	}
	return 0, nil
}
