package store

import (
	"encoding/binary"
	"errors"
	"io/fs"

	"github.com/zeebo/xxh3"

	"corvale.example/harrowgate/internal/base/vfs"
	"corvale.example/harrowgate/internal/proto/wire"
	"corvale.example/harrowgate/internal/replica/vsr"
)

// The summary lists the closed segments that lie wholly at or before a checkpoint, and whose entries are one hash chain.
// For each it has the sums at both ends. Open can then link them up to the checkpoint without reading them: see unchecked.go.
//
//	| sum 8 | "HGSUMM" | version 2 | cluster 16 | count 8 | segments | zeros, to the end of a block |
//
//	segment: | sequence 8 | seed 8 | file's size 8 | end 8 | first op 8 | its first commit number 8 | its parent 8 | last op 8 | its sum 8 |
//	         | count | further marks |
//	mark:    | op | commit number | offset |, each as its distance from the mark before
//
// Little-endian, and varints where no size is given. The sum is XXH3-64 of all that follows it. The file is only a short cut: without a good one, Open reads every segment.
const (
	summaryName, nextSummaryName = "summary", "summary.next"
	summaryMagic                 = "HGSUMM\x02\x00"
	summaryHeadSize              = 40

	// A summary keeps marksPerSegment marks of a segment, so that a read need not begin at its start. A long log has about mostSummaryMarks in all.
	marksPerSegment, mostSummaryMarks = 128, 1 << 17

	// A new summary is written once the last one leaves out so many segments that it could list.
	summaryLag = 4
)

// A segmentSummary describes one segment, and its only run.
type segmentSummary struct {
	seq, seed       uint64
	size, end       int64
	marks           []mark
	last            vsr.Op
	parent, lastSum uint64
}

func (m *segmentSummary) describes(seg *segment) bool {
	return m.seed == seg.key.seed && m.size == seg.size
}

func (m *segmentSummary) run(seg *segment) *run {
	return &run{seg: seg, marks: m.marks, last: m.last, parent: m.parent, lastSum: m.lastSum, end: m.end, closed: true, unchecked: true}
}

// fewerMarks returns a run's first and last marks, and enough others that no span which it joins is longer than a limit.
func (r *run) fewerMarks(limit int64) []mark {
	kept := []mark{r.marks[0]}
	for i := 1; i < len(r.marks); i++ {
		if i == len(r.marks)-1 || r.offset(i+1)-kept[len(kept)-1].off > limit {
			kept = append(kept, r.marks[i])
		}
	}
	return kept
}

func encodeSummary(cluster [16]byte, list []segmentSummary, block int) []byte {
	b := le.AppendUint64(append(append(make([]byte, 8), summaryMagic...), cluster[:]...), uint64(len(list)))
	for _, m := range list {
		before := m.marks[0]
		for _, v := range [...]uint64{m.seq, m.seed, uint64(m.size), uint64(m.end), uint64(before.op), uint64(before.number), m.parent, uint64(m.last), m.lastSum} {
			b = le.AppendUint64(b, v)
		}
		b = binary.AppendUvarint(b, uint64(len(m.marks)-1))
		for _, next := range m.marks[1:] {
			for _, distance := range [...]uint64{uint64(next.op - before.op), uint64(next.number - before.number), uint64(next.off - before.off)} {
				b = binary.AppendUvarint(b, distance)
			}
			before = next
		}
	}
	file := vfs.Aligned(int(roundUp(int64(len(b)), block)), block)
	copy(file, b)
	le.PutUint64(file, xxh3.Hash(file[8:]))
	return file
}

// decodeSummary returns the segments by sequence number, or none if the file is not a good summary of this cluster's.
func decodeSummary(cluster [16]byte, file []byte) map[uint64]segmentSummary {
	if len(file) < summaryHeadSize || le.Uint64(file) != xxh3.Hash(file[8:]) || string(file[8:16]) != summaryMagic || [16]byte(file[16:]) != cluster {
		return nil
	}
	found, c := map[uint64]segmentSummary{}, wire.NewCursor(file[summaryHeadSize:])
	for range le.Uint64(file[32:]) {
		m := segmentSummary{seq: c.U64(), seed: c.U64(), size: int64(c.U64()), end: int64(c.U64())}
		at := mark{op: vsr.Op(c.U64()), number: wire.Commit(c.U64())}
		m.marks, m.parent, m.last, m.lastSum = []mark{at}, c.U64(), vsr.Op(c.U64()), c.U64()
		for range c.Varint() {
			next := mark{at.op + vsr.Op(c.Varint()), at.number + wire.Commit(c.Varint()), at.off + int64(c.Varint())}
			if next.op <= at.op || next.number < at.number || next.off <= at.off || next.off >= m.end {
				return nil
			}
			at, m.marks = next, append(m.marks, next)
		}
		if c.Short() || m.marks[0].op == 0 || at.op > m.last || m.end <= 0 || m.end > m.size {
			return nil
		}
		found[m.seq] = m
	}
	return found
}

func (s *Store) readSummary() (found map[uint64]segmentSummary, err error) {
	err = withFile(s.fs, summaryName, func(f vfs.File) error {
		size, err := f.Size()
		if err != nil || size > 1<<30 {
			return err
		}
		s.summarySize = size
		file, err := readAt(s.fs, f, newBuffer(s.fs, size+1), 0, maxRead)
		found = decodeSummary(s.id.Cluster, file)
		return err
	})
	if errors.Is(err, fs.ErrNotExist) {
		err = nil
	}
	return found, err
}

// summarise writes a new summary, if one is due and there is space for it. It needs Store.publishing.
func (s *Store) summarise() error {
	var list []segmentSummary
	var unlisted []*segment
	s.mu.Lock()
	span := max(s.opts.SegmentSize/marksPerSegment, s.opts.SegmentSize*int64(len(s.index))/mostSummaryMarks)
	for _, r := range s.index {
		if seg, first := r.seg, r.marks[0]; r.last <= s.current().at.Op && !seg.busy && first.off == 0 && r.end == seg.end && r.lastSum != 0 && !s.refusals.has(seg.name) {
			list = append(list, segmentSummary{seg.seq, seg.key.seed, seg.size, r.end, r.fewerMarks(span), r.last, r.parent, r.lastSum})
			if !seg.summarised {
				unlisted = append(unlisted, seg)
			}
		}
	}
	s.mu.Unlock()
	if len(unlisted) < summaryLag {
		return nil
	}
	fsys := s.reserve.fs // it neither waits for space nor spends the reserve
	file := encodeSummary(s.id.Cluster, list, fsys.BlockSize())
	s.mu.Lock()
	s.summarySize = int64(len(file))
	s.mu.Unlock()
	if err := errors.Join(s.makeWay(0), s.shrinkReserve(0)); err != nil {
		return err
	}
	err := writeSynced(fsys, nextSummaryName, file)
	if err == nil {
		err = fsys.Rename(nextSummaryName, summaryName)
	}
	if vfs.IsNoSpace(err) || vfs.IsNoFiles(err) {
		_ = fsys.Remove(nextSummaryName) // if it stays, the next attempt uses its space
		return nil
	} else if err != nil {
		return err
	}
	for _, seg := range unlisted {
		seg.summarised = true
	}
	return s.fs.SyncDir()
}

// yieldSummary removes the summary if the file system has too little free for a file of a size. Used does not
// count the summary, so it may have taken space that was left for a checkpoint. It needs Store.publishing.
func (s *Store) yieldSummary(size int64) error {
	if free, err := s.fs.Free(); err == nil && free >= roundUp(size, s.fs.BlockSize()) {
		return nil
	}
	s.mu.Lock()
	for _, seg := range s.segments {
		seg.summarised = false
	}
	s.mu.Unlock()
	if err := s.fs.Remove(summaryName); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}

func writeSynced(fsys vfs.FS, name string, blocks []byte) error {
	f, err := fsys.Open(name, vfs.Direct|vfs.Create)
	if err != nil {
		return err
	}
	if _, err = f.WriteAt(blocks, 0); err == nil {
		err = f.Sync()
	}
	return errors.Join(err, f.Close())
}
