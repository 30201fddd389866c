package uplink

import (
	"slices"
	"time"

	"corvale.example/harrowgate/internal/proto/wire"
)

// CommandOverhead is about what an edge spends on a command beside its bytes.
const CommandOverhead = 96

const (
	// maxSpareBatches bounds the answered batches kept for their buffers.
	maxSpareBatches = 32
	// maxOutbound is about the most that one call of AppendOutbound adds.
	maxOutbound = 1 << 20
	// maxFlyingBytes is about the most that the primary is sent before it
	// answers: less than it will keep for one link.
	maxFlyingBytes = 12 << 20
	// After sending less than AmpleBytes, a link rests for half the time that its
	// oldest batch has waited, if that comes to MinRest, and at most for maxRest.
	AmpleBytes = 16 << 10
	MinRest    = 2500 * time.Microsecond
	maxRest    = 8 * time.Millisecond
)

// A Lane is a sort of batch.
type Lane uint8

// The lanes.
const (
	LogLane     Lane = iota
	ControlLane      // logged even when the disk is nearly full
	ProbeLane        // answered without the log
	laneCount
)

// A batch is commands for the primary.
type batch struct {
	lane  Lane
	began time.Duration
	frame []byte // wire.BatchHeadSize bytes, then the commands
	items []item
}

// An item is one command of a batch. Its body is frame[body:end].
type item struct {
	ticket    any
	body, end int32
}

func (b *batch) size() int { return len(b.frame) + len(b.items)*CommandOverhead }

// batches holds every batch from its first command until its answer.
type batches struct {
	maxBytes int
	open     [laneCount]*batch // still taking commands; also in list
	list     []*batch          // in order; nil once answered
	firstID  uint64            // of list[0]
	sent     int               // how many of list the present primary has been sent
	flying   int               // how many of those are unanswered
	// bytes is the size of all batches, and flyingBytes of the sent ones.
	bytes, flyingBytes int
	spare              []*batch
}

// Add copies a command into a batch. Clients.Answered gets the ticket back once,
// however many primaries the command is sent to.
func (u *Uplink) Add(now time.Duration, lane Lane, cmd *wire.Command, ticket any) {
	s := &u.batches
	b := s.open[lane]
	if b == nil || len(b.frame)+cmd.Size() > s.maxBytes {
		if b != nil && cap(b.frame) > 2*len(b.frame) {
			b.frame = slices.Clone(b.frame) // it may wait long, and is charged by its length
		}
		b = s.begin(lane)
		b.began = now
	}
	b.frame = cmd.Append(b.frame)
	end := len(b.frame)
	b.items = append(b.items, item{ticket: ticket, body: int32(end - len(cmd.Body)), end: int32(end)}) //nolint:gosec // Within a batch.
	s.bytes += cmd.Size() + CommandOverhead
}

// PendingBytes returns the size of the commands that await their answers.
func (u *Uplink) PendingBytes() int { return u.batches.bytes }

func (s *batches) begin(lane Lane) *batch {
	var b *batch
	if last := len(s.spare) - 1; last >= 0 {
		b, s.spare = s.spare[last], s.spare[:last]
	} else {
		b = &batch{frame: make([]byte, wire.BatchHeadSize)}
	}
	b.lane = lane
	s.open[lane] = b
	s.list = append(s.list, b)
	s.bytes += b.size()
	return b
}

// Due returns the replica that AppendOutbound has frames for, if any.
func (u *Uplink) Due() (replica int, ok bool) {
	return u.cluster.primary, u.cluster.primary != NoReplica && u.batches.due()
}

func (s *batches) due() bool { return s.sent < len(s.list) && s.flyingBytes < maxFlyingBytes }

// Rest returns how long a host should leave the primary's link alone after
// sending so many bytes. Dozens of edges that each sent all they had, as soon as
// they had it, would slow the primary with packets more than with requests.
func (u *Uplink) Rest(now time.Duration, sent int) time.Duration {
	s := &u.batches
	if sent == 0 || sent >= AmpleBytes || len(s.list) == 0 {
		return 0
	}
	waited := now - s.list[0].began
	// An edge that fills ample batches within MinRest would only hold its clients up.
	if waited/2 < MinRest || s.flyingBytes >= AmpleBytes*int(waited/MinRest) {
		return 0
	}
	return min(waited/2, maxRest)
}

// AppendOutbound appends the Batch frames that are due on a replica's link. The
// host calls it when that link can take more, so batches grow while it is busy.
func (u *Uplink) AppendOutbound(frames []byte, replica int) []byte {
	if replica != u.cluster.primary {
		return frames
	}
	s := &u.batches
	for start := len(frames); s.due() && len(frames)-start < maxOutbound; s.sent++ {
		b := s.list[s.sent]
		if b == nil {
			continue
		}
		if s.open[b.lane] == b {
			s.open[b.lane] = nil
		}
		head := wire.Batch{
			ID: s.firstID + uint64(s.sent), View: u.cluster.view, //nolint:gosec // An index.
			Probe: b.lane == ProbeLane, Control: b.lane == ControlLane,
		}
		frames = append(frames, head.Seal(b.frame)...)
		s.flying++
		s.flyingBytes += b.size()
		u.stats.Batches++
	}
	return frames
}

// rewind has every unanswered batch sent again, in its first order.
func (s *batches) rewind() { s.sent, s.flying, s.flyingBytes = 0, 0, 0 }

// find returns the index of an unanswered batch that has been sent, or -1.
func (s *batches) find(id uint64) int {
	i := id - s.firstID
	if i >= uint64(len(s.list)) || s.list[i] == nil || s.open[s.list[i].lane] == s.list[i] {
		return -1
	}
	return int(i) //nolint:gosec // Below a length.
}

// retire forgets the batch at index i, which has been answered.
func (s *batches) retire(i int) {
	b := s.list[i]
	s.list[i] = nil
	s.bytes -= b.size()
	if i < s.sent {
		s.flying--
		s.flyingBytes -= b.size()
	}
	answered := 0
	for answered < len(s.list) && s.list[answered] == nil {
		answered++
	}
	s.list = s.list[answered:]
	s.firstID += uint64(answered)
	s.sent = max(0, s.sent-answered)

	if len(s.spare) < maxSpareBatches {
		clear(b.items)
		b.frame, b.items = b.frame[:wire.BatchHeadSize], b.items[:0]
		s.spare = append(s.spare, b)
	}
}
