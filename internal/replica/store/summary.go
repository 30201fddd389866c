package store

import (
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
//
// Little-endian. The sum is XXH3-64 of all that follows it. The file is only a short cut: without a good one, Open reads every segment.
const (
	summaryName, nextSummaryName = "summary", "summary.next"
	summaryMagic                 = "HGSUMM\x01\x00"
	summaryHeadSize              = 40
	summaryItemSize              = 72

	// A new summary is written once the last one leaves out so many segments that it could list.
	summaryLag = 4
)

// A segmentSummary describes one segment, and its only run.
type segmentSummary struct {
	seq, seed       uint64
	size, end       int64
	first, last     vsr.Op
	number          wire.Commit
	parent, lastSum uint64
}

func (m *segmentSummary) describes(seg *segment) bool {
	return m.seed == seg.key.seed && m.size == seg.size
}

func (m *segmentSummary) run(seg *segment) *run {
	return &run{seg: seg, marks: []mark{{op: m.first, number: m.number}}, last: m.last, parent: m.parent, lastSum: m.lastSum, end: m.end, closed: true, unchecked: true}
}

func encodeSummary(cluster [16]byte, list []segmentSummary, block int) []byte {
	file := vfs.Aligned(int(roundUp(int64(summaryHeadSize+summaryItemSize*len(list)), block)), block)
	b := le.AppendUint64(append(append(file[:8], summaryMagic...), cluster[:]...), uint64(len(list)))
	for _, m := range list {
		for _, v := range [...]uint64{m.seq, m.seed, uint64(m.size), uint64(m.end), uint64(m.first), uint64(m.number), m.parent, uint64(m.last), m.lastSum} {
			b = le.AppendUint64(b, v)
		}
	}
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
		m.first, m.number, m.parent, m.last, m.lastSum = vsr.Op(c.U64()), wire.Commit(c.U64()), c.U64(), vsr.Op(c.U64()), c.U64()
		if c.Short() || m.first == 0 || m.first > m.last || m.end <= 0 || m.end > m.size {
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
		file, err := readAt(f, newBuffer(s.fs, size+1), 0, maxRead)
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
	for _, r := range s.index {
		if seg, first := r.seg, r.marks[0]; r.last <= s.current().at.Op && !seg.busy && first.off == 0 && r.end == seg.end && r.lastSum != 0 {
			list = append(list, segmentSummary{seg.seq, seg.key.seed, seg.size, r.end, first.op, r.last, first.number, r.parent, r.lastSum})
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
	err := writeSynced(fsys, nextSummaryName, encodeSummary(s.id.Cluster, list, fsys.BlockSize()))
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
