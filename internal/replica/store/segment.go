package store

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"strings"

	"corvale.example/harrowgate/internal/base/vfs"
	"corvale.example/harrowgate/internal/replica/vsr"
)

const (
	segmentVersion = 1
	segmentPrefix  = "log-"
	sparePrefix    = "spare-"
	// segmentFormat names a segment by version, sequence number and secret. A
	// segment has no header that damage could take, and renaming it voids its frames.
	segmentFormat = segmentPrefix + "v%d-%012d-%016x"

	// maxSpares bounds the trimmed segments that wait to be overwritten. Any
	// more are deleted.
	maxSpares = 16
)

// A segment is one log file. Store.mu guards the fields from last on.
type segment struct {
	name string
	seq  uint64
	key  frameKey

	summarised bool  // the summary lists it; guarded by Store.publishing
	found      index // entries that can be read again, and wait to be proved; owned by vsr.LaneBulk

	last     vsr.Op // the highest op written to it, readable or not
	end      int64  // of its last frame
	size     int64  // of the file
	stride   int64  // between its index marks
	busy     bool   // being written or cut, so Trim leaves it alone
	spoilt   bool   // damage has been found in it
	released bool   // the store has forgotten it

	unreadableEnd int64  // of the last block that Open could not read, or 0
	mayReach      vsr.Op // if that hid the segment's end: the last op that it may have for a hole
	givenUp       bool   // its space is needed for its replacement
	looked        bool   // found is up to date, but for the blocks that Store.refusals has

	cut   bool // its file ends at cutAt, or soon will
	cutAt int64

	allocated int64 // while the log is appended to it
	checked   int64 // how far CheckEnd has read
}

// A spare is a trimmed segment whose blocks will be used again.
type spare struct {
	name      string
	size      int64
	allocated int64 // for a piece of the reserve
}

// parseSegment returns nil if name is not a segment's.
func parseSegment(name string, cluster [16]byte) (*segment, error) {
	var version int
	var seq, salt uint64
	n, _ := fmt.Sscanf(name, segmentPrefix+"v%d-%d-%x", &version, &seq, &salt)
	switch {
	case n > 0 && version != segmentVersion:
		return nil, fmt.Errorf("%s: %w", name, &versionError{"log segment", version, segmentVersion})
	case name != fmt.Sprintf(segmentFormat, segmentVersion, seq, salt):
		return nil, nil
	}
	return &segment{name: name, seq: seq, key: newFrameKey(cluster, salt)}, nil
}

// A segmentWriter is the segment that one lane is writing, if seg is not nil.
type segmentWriter struct {
	seg *segment
	appender
	allocated int64 // appends up to here need not ask for space
	series    series
	ends      []int64 // of the frames of the last write

	usual int64 // about the mean size of the latest appends
}

func (s *Store) segmentBuffer() []byte { return newBuffer(s.fs, min(maxWrite, s.opts.SegmentSize)) }

// startSegment gives w a new segment, in an old file if that has a name.
func (s *Store) startSegment(w *segmentWriter, old spare) error {
	if err := s.closeSegment(w); err != nil {
		return err
	}
	s.mu.Lock()
	salt := s.opts.Random()
	seg := &segment{
		name: fmt.Sprintf(segmentFormat, segmentVersion, s.nextSeq, salt), seq: s.nextSeq,
		key: newFrameKey(s.id.Cluster, salt), stride: s.stride(s.logBytes()), busy: true,
	}
	s.nextSeq++
	seg.size, seg.allocated = old.size, old.allocated
	s.segments = append(s.segments, seg)
	s.mu.Unlock()

	mode := vfs.Direct | vfs.Create
	if old.name != "" {
		switch err := s.fs.Rename(old.name, seg.name); {
		case err == nil:
			mode = vfs.Direct
		case !errors.Is(err, fs.ErrNotExist): // an operator may delete spares
			return err
		}
	}
	f, err := s.fs.Open(seg.name, mode)
	if err != nil {
		return err
	}
	if w.buf == nil {
		w.buf = s.segmentBuffer()
	}
	size, err := f.Size()
	if err != nil {
		return errors.Join(err, f.Close())
	}
	w.seg, w.appender, w.allocated = seg, appender{file: f, block: s.fs.BlockSize(), buf: w.buf, size: size}, 0
	w.series.end()
	// Until the name is durable, a spare could come back as the segment it was.
	return s.fs.SyncDir()
}

func (s *Store) closeSegment(w *segmentWriter) error {
	if w.seg == nil {
		return nil
	}
	var err error
	if w.seg.allocated > w.size && s.failure() == nil {
		err = w.file.Truncate(w.size) // gives back what is allocated beyond its end
	}
	s.mu.Lock()
	w.seg.busy, w.seg.allocated = false, 0
	if s.appending == w.seg {
		s.appending = nil
	}
	s.mu.Unlock()
	w.seg = nil
	return errors.Join(err, w.file.Close())
}

// Trim implements vsr.Disk. It drops whole segments, oldest first. They need
// not stay dropped after a crash, because they hold only committed entries.
func (s *Store) Trim(before vsr.Op) error {
	return s.change("trimming the log", func() error {
		if s.patch.seg != nil && s.patch.seg.last < before {
			if err := s.closeSegment(&s.patch); err != nil {
				return err
			}
		}
		s.mu.Lock()
		s.trimmed = max(s.trimmed, min(before, s.current().at.Op+1))
		s.mu.Unlock()
		return s.dropSegments(func(seg *segment) bool { return seg.last < before })
	})
}

// dropSegments retires the chosen ones of those that the checkpoint covers. It calls chosen with Store.mu held.
func (s *Store) dropSegments(chosen func(*segment) bool) (failure error) {
	for _, seg := range s.release(chosen) {
		if err := s.retire(seg); !errors.Is(err, fs.ErrNotExist) {
			failure = cmp.Or(failure, err)
		}
		s.mu.Lock()
		s.retiring -= seg.end
		s.mu.Unlock()
	}
	return failure
}

// release forgets and returns such segments.
func (s *Store) release(chosen func(*segment) bool) (released []*segment) {
	s.mu.Lock()
	defer s.mu.Unlock()
	unwanted := func(seg *segment) bool { return !seg.busy && seg.last <= s.current().at.Op && chosen(seg) }
	for _, seg := range s.segments {
		if unwanted(seg) && !s.mayHide(seg) && !s.Provisional() {
			released, s.retiring, seg.released = append(released, seg), s.retiring+seg.end, true
		}
	}
	if released != nil {
		s.segments = slices.DeleteFunc(s.segments, func(seg *segment) bool { return seg.released })
		s.index = slices.DeleteFunc(s.index, func(r *run) bool { return r.seg.released })
	}
	return released
}

// retire keeps a released segment as a spare, or deletes it. Spares never
// take more space than they leave free.
func (s *Store) retire(seg *segment) error {
	free, err := s.fs.Free()
	if err != nil {
		return err
	}
	// The unused end of a file that is too large would outlast every trimming.
	usual := seg.size >= s.opts.SegmentSize/2 && seg.size <= s.opts.SegmentSize*3/2+int64(s.fs.BlockSize())
	s.mu.Lock()
	keep := len(s.spares) < maxSpares && usual && !seg.spoilt && s.spareBytes()+seg.size <= free
	s.mu.Unlock()
	if !keep {
		return s.fs.Remove(seg.name)
	}
	name := sparePrefix + strings.TrimPrefix(seg.name, segmentPrefix)
	if err := s.fs.Rename(seg.name, name); err != nil {
		return err
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.spares = append(s.spares, spare{name: name, size: seg.size})
	return nil
}
