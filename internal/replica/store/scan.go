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

// inParallel runs some jobs at once, or in turn if the store may start no goroutines.
func (s *Store) inParallel(jobs int, do func(job int) error) error {
	var group errgroup.Group
	for job := range jobs {
		if s.opts.SegmentSize >= parallelScanSize {
			group.Go(func() error { return do(job) })
		} else if err := do(job); err != nil {
			return err
		}
	}
	return group.Wait()
}

// scanSegments verifies some segments, and adds what they hold to all. Their runs may overlap.
func (s *Store) scanSegments(segments []*segment, all *segmentScan) error {
	var total int64
	for _, seg := range segments {
		total += seg.size
	}
	scans := make([]segmentScan, len(segments))
	err := s.inParallel(scanWorkers, func(worker int) error {
		var buf []byte
		for i := worker; i < len(scans); i += scanWorkers {
			seg := segments[i]
			if want := min(seg.size+1, scanWindow); int64(len(buf)) < want {
				buf = newBuffer(s.fs, want)
			}
			err := withFile(s.fs, seg.name, func(f vfs.File) error { return scans[i].scan(s.fs, seg, f, buf, len(buf)) })
			if err != nil {
				return fmt.Errorf("%s: %w", seg.name, err)
			}
			seg.last, seg.end, seg.unreadableEnd = scans[i].last, scans[i].end, scans[i].unreadableEnd
			seg.spoilt = seg.unreadableEnd > 0
			if s.opts.Checked != nil {
				s.opts.Checked(seg.size, total)
			}
		}
		return nil
	})
	for i, scan := range scans {
		if scan.synced < scan.last { // the frames that Fill writes call their own entries synced
			all.begun = append(all.begun, beginning{segments[i].seq, scan.firstSynced})
		}
		all.runs = append(all.runs, scan.runs...)
		all.synced, all.replicas = max(all.synced, scan.synced), max(all.replicas, scan.replicas)
	}
	return err
}

// A segmentScan is what one segment holds.
type segmentScan struct {
	runs     index
	last     vsr.Op // the highest op in it
	end      int64  // of that entry's frame
	synced   vsr.Op // the highest op that any frame says was synced
	replicas int    // the cluster's size, if any entry shows it

	unreadableEnd int64       // see readAround
	firstSynced   vsr.Op      // what its first frame says was synced
	begun         []beginning // of several segments: those that the log was appended to
}

// A beginning says that the log went on in a segment when its head was no later than an op.
type beginning struct {
	seq  uint64
	head vsr.Op
}

// leftBy returns a sequence number through which no segment was appended to after an op.
func (sc *segmentScan) leftBy(op vsr.Op) (seq uint64) {
	for _, b := range sc.begun {
		if b.head <= op {
			seq = max(seq, b.seq-1)
		}
	}
	return seq
}

// scan reads the file through buf, which is longer than it or than any frame, a piece at a time.
func (sc *segmentScan) scan(folder vfs.FS, seg *segment, f vfs.File, buf []byte, piece int) error {
	frames := frameScanner{key: seg.key}
	var base int64
	for have := 0; ; {
		data, unreadableEnd, err := readAround(folder, f, buf[have:], base+int64(have), piece)
		if err != nil {
			return err
		}
		sc.unreadableEnd = max(sc.unreadableEnd, unreadableEnd)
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
			if sc.last == 0 {
				sc.firstSynced = frames.synced
			}
			if e.Op > sc.last {
				sc.runs.add(seg, &e.Header, off, frames.off)
				sc.last, sc.end = e.Op, frames.off
				sc.replicas = max(sc.replicas, e.ClusterSize())
			}
		}
		sc.synced = frames.synced
		if frames.err != nil || have < len(buf) {
			return frames.err
		}
		next := roundDown(frames.off, folder.BlockSize())
		base, have = next, copy(buf, buf[next-base:])
	}
}
