package store

import (
	"fmt"

	"golang.org/x/sync/errgroup"

	"corvale.example/harrowgate/internal/base/vfs"
	"corvale.example/harrowgate/internal/replica/vsr"
)

const (
	scanWorkers = 4
	// scanWindow is how much of a segment a worker holds at once.
	scanWindow = 8 << 20
	// Segments smaller than parallelScanSize are scanned without goroutines.
	parallelScanSize = 1 << 20
)

// scanLog verifies every segment, and returns what they hold together. Their runs may overlap.
func (s *Store) scanLog() (all segmentScan, err error) {
	var total int64
	for _, seg := range s.segments {
		total += seg.size
	}
	scans := make([]segmentScan, len(s.segments))
	work := func(worker, workers int) error {
		var buf []byte
		for i := worker; i < len(scans); i += workers {
			seg := s.segments[i]
			seg.stride = s.stride(total)
			if want := min(seg.size+1, scanWindow); int64(len(buf)) < want {
				buf = newBuffer(s.fs, want)
			}
			err := withFile(s.fs, seg.name, func(f vfs.File) error { return scans[i].scan(seg, f, buf, s.fs.BlockSize()) })
			if err != nil {
				return fmt.Errorf("%s: %w", seg.name, err)
			}
			if s.opts.Checked != nil {
				s.opts.Checked(seg.size, total)
			}
		}
		return nil
	}
	if s.opts.SegmentSize < parallelScanSize {
		err = work(0, 1)
	} else {
		var group errgroup.Group
		for worker := range scanWorkers {
			group.Go(func() error { return work(worker, scanWorkers) })
		}
		err = group.Wait()
	}
	for _, scan := range scans {
		all.runs = append(all.runs, scan.runs...)
		all.synced, all.replicas = max(all.synced, scan.synced), max(all.replicas, scan.replicas)
	}
	return all, err
}

// A segmentScan is what one segment holds.
type segmentScan struct {
	runs     index
	synced   vsr.Op // the highest op that any frame says was synced
	replicas int    // the cluster's size, if any entry shows it
}

// scan reads the file through buf, which is longer than it or than any frame.
func (sc *segmentScan) scan(seg *segment, f vfs.File, buf []byte, block int) error {
	frames := frameScanner{key: seg.key}
	var base int64
	for have := 0; ; {
		data, err := readAt(f, buf[have:], base+int64(have), len(buf))
		if err != nil {
			return err
		}
		have += len(data)
		frames.data = buf[frames.off-base : have]
		stop := base + int64(have)
		if have == len(buf) {
			stop -= maxFrameSize // a frame that starts later may go on past the window
		}
		for {
			e, off, ok := frames.next(stop)
			if !ok {
				break
			}
			if e.Op > seg.last {
				sc.runs.add(seg, &e.Header, off, frames.off)
				seg.last, seg.end = e.Op, frames.off
				sc.replicas = max(sc.replicas, e.ClusterSize())
			}
		}
		sc.synced = frames.synced
		if frames.err != nil || have < len(buf) {
			return frames.err
		}
		next := roundDown(frames.off, block)
		base, have = next, copy(buf, buf[next-base:])
	}
}
